# `resync --all` said "Done" for a request that had been dropped

Fixed. Status.

**Found by.** A developer, while fixing [a-restored-backup-repeated-a-resync](a-restored-backup-repeated-a-resync.md), whose fix caused it.

**How it showed.** The replica had a disk from before an earlier resync, and restarted between the command and its start. The command said "Done, as of" the earlier resync, and exited with 0.

**Cause.** Such a request cannot be told from one that has come back with a backup, and is dropped. The command took a request that was gone for one that was fulfilled.

**Fix.** A dropped request leaves a mark until the next one. The command then fails, and says to run it again.

**Cost.** None. With `--no-wait`, only the log tells. A request that is lost with its copy's disk while the command waits leaves no mark (read, not run).

**Test.** `RestoredMainSiteTest.aResyncWhoseRequestIsDroppedIsNotDone`
