# The consistent LSN went back when the queues were new, or had an old disk too

Fixed. Wrong answer.

**How it showed.** One machine had `run` and the replica, and returned to a snapshot of its disk: the replica opened at the old
LSN. With no old disk at all: the data directory was lost while the first site lagged, and the second was rebuilt from it and
opened below what its readers had seen.

**Cause.** `RecoveryTarget` took the gate for a bound on all that was published. New queues start below that, and an only bookie
or ZooKeeper server can go back unnoticed.

**Fix.** Capture reports a *floor*, and the bound is never below it. For new queues that is the source's flush LSN when they were
made (`Setup.madeAt`). Where the queues can go back (`Config.canQueuesGoBack`), it is the flush LSN at each takeover, once the
source has passed the check for a restore. `pause` does not stop below a known floor.

**Cost.** Availability, only where `queue.copies` is 1, there is one ZooKeeper server, or the servers are `[existing]`, and only
if the gate and a site's servers all restart. That site then refuses readers until it has all that the source had at that moment.
So it stays closed while the source is down or cannot be followed, and during a pause until `resume`. `promote --source-lost`
still works. The set-up and capture's report each have a new field.

**Test.** `NewQueuesTest.aMachineThatGoesBackWithQueuesAndReplicaNeverAnswersWithLess`,
`RecoveryTargetTest.theGateOfQueuesThatAreNewOrOldCountsOnlyFromTheFloor`, and `SabotageTest` with `ANY_QUEUES_VOUCH`.
