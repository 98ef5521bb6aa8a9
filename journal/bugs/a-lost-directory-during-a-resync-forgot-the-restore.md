# A second site was overwritten if the data directory was lost during Tidemark's own resync

Fixed. Lost data.

**Found by.** A tester of the fix for [second-site-is-overwritten-if-the-restore-is-forgotten](second-site-is-overwritten-if-the-restore-is-forgotten.md).

**How it showed.** The source and the first replica were restored, and the data directory lost, while the second site was away. Tidemark began to copy all tables again, and the directory was lost once more.
When the second site returned it was rebuilt, and a commit that only it had was gone.

**Cause.** Until the resync was over, only ZooKeeper had the restored source's limits. The resync had dropped the source's notes, so nothing told that a record was missing.

**Fix.** The first copy gets its duplicate of the records before the request is made, and again before each new snapshot.

**Cost.** A write to the first copy at each of those steps.

**Test.** `RestoredMainSiteTest.theSecondSiteKeepsItThoughTheDirectoryIsLostDuringTidemarksOwnResync`
