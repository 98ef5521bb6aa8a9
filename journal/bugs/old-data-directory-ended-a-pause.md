# A data directory from before a pause ended it

Fixed. Status.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** `run` came back with an old disk, and the replica moved on without a `resume`.

**Cause.** The gate took a note on the source that ZooKeeper did not have for that of a pause which had ended, and cleared it.

**Fix.** ZooKeeper remembers the LSN of the latest pause, ended or not. Where the queues can go back, the gate takes over a note above that,
and capture reads nothing until it has. The old queues hold nothing above the pause.

**Cost.** `/pause` in ZooKeeper has one more field.

**Test.** `NewQueuesTest.aPauseOutlastsADataDirectoryFromBeforeIt`.
