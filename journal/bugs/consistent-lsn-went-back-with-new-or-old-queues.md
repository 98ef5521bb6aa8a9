# The consistent LSN went back when the queues were new, or had an old disk too

Fixed. Wrong answer.

**Found by.** Known at format 6. The review of the code at that format found it too.

**How it showed.** One machine had `run` and the replica, and returned to a snapshot of its disk: the replica opened at the old
LSN. With no old disk at all: the data directory was lost while the first site lagged, and the second was rebuilt from it and
opened below what its readers had seen.

**Cause.** `RecoveryTarget` took the gate for a bound on all that was published. New queues start below that, and an only bookie
or ZooKeeper server can go back unnoticed.

**Fix.** Capture reports a *floor*, and the bound is never below it. For new queues that is the source's flush LSN when they were
made (`Setup.madeAt`). Where the queues can go back ([later, everywhere](a-restored-cluster-opened-its-restored-replica.md)), it is the flush LSN at each takeover, once the
source has passed the check for a restore. `pause` does not stop below a known floor.

**Cost.** Availability, only where `queue.copies` is 1, there is one ZooKeeper server, or the servers are `[existing]`, and only
if the gate and a site's servers all restart. That site then needs the source as a witness, so it [stays closed while that is down](restarted-machine-stays-closed-while-the-source-is-down.md).
At first it also needed [the whole backlog](replica-that-restarts-with-a-single-node-stays-closed.md), and [the end of a pause](paused-site-refuses-after-a-restart-of-everything.md). `promote --source-lost`
still works. The set-up and capture's report each have a new field.

**Test.** `NewQueuesTest.aMachineThatGoesBackWithQueuesAndReplicaNeverAnswersWithLess`,
`RecoveryTargetTest.theGateOfQueuesThatAreNewOrOldCountsOnlyFromTheFloor`, and `SabotageTest` with `ANY_QUEUES_VOUCH`.
