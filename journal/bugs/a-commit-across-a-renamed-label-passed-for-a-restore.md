# A commit that was open across a renamed label passed for a restore

Fixed. Stop.

**Found by.** A reading of what the journal admitted, then shown with a proxy.

**How it showed.** Under logical decoding, capture was killed just after such a commit, before the source had its note. It then said that the source had lost WAL.

**Cause.** A walsender prints the old label or the new one, as its caches decide. So the second one gave another digest.

**Fix.** If any table has a type of the user's, a walsender's commits go on only once their note is on the source's disk.
The physical decoder prints the old label each time. Its commits [wait in the same way after DDL](a-physical-commit-across-a-renamed-label-passed-for-a-restore.md).

**Cost.** One flush of the source's WAL for each look, under logical decoding.

**Test.** `UnnotedCommitTest.aCommitThatWasOpenAcrossARenamedLabelDoesNotPassForARestore`.
