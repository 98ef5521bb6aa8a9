# A restore of the source during `resync --all` overwrote the second site

Fixed. Lost data.

**Found by.** A tester of the operator's tools, and again a tester of the fix for [a-restored-backup-repeated-a-resync](a-restored-backup-repeated-a-resync.md).

**How it showed.** The source was restored while a resync waited for its snapshot. The resync went on from the restored source, and rebuilt the second site, which alone had 20 commits.

**Cause.** The operator's permission passed every earlier copy, whatever happened to the source afterwards. By reading, Tidemark's own resync had the same gap.

**Fix.** The request names the run of the source's server that the command saw. Before each new snapshot, a resync that finds another run records what that still has, and every earlier copy is judged by it:
- everything, if the source has objects that this resync made;
- otherwise what the notes of the replaced slot say;
- nothing, if it has neither.

A copy that holds more is left as it is, until the command is repeated.

**What it does not cover.** The first copies are filled again in any case, so a commit that only they had is lost: the command gave up their rows. A source that is restored with its memory seems to be the same run, and is [found only if its note of commits has fallen](second-site-is-overwritten-if-the-node-is-restored-with-its-memory.md).
By reading, a restore in the moment between this check and the snapshot's first statement goes unseen.

**Cost.** A mere restart of the source can leave the other copies waiting for a second `resync --all`: if it comes just between the removal of the old objects and the making of the new ones,
or before the resync has begun on a source that had already lost commits or Tidemark's objects. A column in the copies' format, and one more login on the source for the command and for each try.

**Test.** In `RestoredMainSiteTest`: `aResyncGivesUpNothingThatTheSourceLosesLater`, `norWhatItLosesBetweenTheCommandAndTheResync`. `AdmissionsTest.theOperatorHasNotGivenUpWhatTheSourceLostDuringTheResync`.
No test restores the source during Tidemark's own resync, or to before the replaced slot.
