# A replaced capture left a false alarm

Fixed. Status.

**Found by.** A fault test of ordinary failures under load.

**How it showed.** After a partition, the status waited for the source for minutes, at 70 ms of lag.

**Cause.** The old leader's warning reached ZooKeeper after its successor's, which writes only on a change.

**Fix.** The write depends on the term.

**Test.** `LeaderElectionTest.aReplacedLeaderLeavesNoWarning`.
