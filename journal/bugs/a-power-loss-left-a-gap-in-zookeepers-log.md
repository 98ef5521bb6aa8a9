# A power loss soon after a restart left a gap in ZooKeeper's log, and the cluster did not start

Fixed. Stop.

**Found by.** The promise check.

**How it showed.** In the promise check, the three nodes' disks were full for 8 s, and 29 s later every machine lost power. One ZooKeeper server then failed at
every start with "Committed proposal cached out of order": one log ended at 0xa00002b4d, and the next began at 0xa00002b4f. The other two waited for it for good.

**Cause.** Inferred from those files. The failed write had put a whole record into the page cache, and no sync followed. The next server read it, counted it as its own,
and went on in a new log, which it synced. The kernel had not yet written the old one when the power went. A kill between a write and its sync can do the same.

**Fix.** A server syncs every log before it reads them.

**Cost.** One sync for each log at a start.

**Test.** `FailedWriteTest.aLogThatTheLastServerDidNotSyncIsSyncedBeforeItIsRead`. It checks the sync; the power loss is in the promise check's timetable `cluster`.
