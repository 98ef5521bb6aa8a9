# A commit of the physical decoder passed for a restore when a walsender read it again

Fixed. Stop.

**Found by.** Reading [the fix for the walsender's own commits](a-commit-across-a-renamed-label-passed-for-a-restore.md), then shown with a proxy.

**How it showed.** A transaction was open while an enum's label was renamed. Capture was killed just after its commit, before the source had a note of it. The next start had only the walsender, and said that the source had lost WAL.

**Cause.** The physical decoder prints the old label. A walsender prints the new one if it has just met that in another commit. So the digest differed.

**Fix.** If any table has a type of the user's, then after DDL and after a start, commits go on only once their note is on the source's disk. That lasts until the transactions that were open then have ended (`OpenAcrossDdl`).

**Not chosen.** Leaving such values out of the digest would weaken the check for a restore. Waiting for every note would slow each source that has an enum.

**Cost.** Meanwhile each commit waits for a look, a query of the locks and a flush, much as under logical decoding. That was not measured.

**Test.** `UnnotedCommitTest.norDoesOneOfThePhysicalDecoderThatAWalsenderReadsAgain`.
