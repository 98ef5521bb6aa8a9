# A second site was overwritten if capture was killed while it accepted a source on a new timeline

Fixed. Lost data.

**Found by.** A tester of the fixes of format 7.

**How it showed.** The main site returned to a snapshot of its disks, the source by archive recovery. The second site was away, and alone had a commit. The source wrote past that LSN, and the node was killed during its first check of the source.
Later the second site was rebuilt, and the commit was gone.

**Cause.** On a new timeline, the check raised the source's notes `read_limit` and `commit_limit` to the end of the WAL before the limits that it had found were stored. The next attempt took the raised notes for its limits, which then covered the lost commit.
The resync after the loss of the queues and the first copy had the same order.

**Fix.** Both raise the notes only once the admission is stored (`Source.Wal.noteTimeline`), and capture does so before it records the new timeline.

**Cost.** None.

**Test.** `RestoredMainSiteTest.anAdmissionThatIsCutShortDoesNotRaiseTheLimitsOfTheNext`
