# An early closure that was lost with the queues changed the parts after it

Fixed. Lost data.

**Found by.** A tester of the core.

**How it showed.** DDL that fired no event trigger closed a table. A channel stalled, and the data directory was lost. If the channel stood amid a later transaction, 100 rows of another table were missing for good.
If one channel had finished that transaction and another had not, the site stood still for good.

**Cause.** Such a closure is not in the WAL, and was recorded only in ZooKeeper. The new queues began before it. Without it capture split the later commits differently: it dropped the table's rows, and added barriers.
The channels' positions counted the old parts.

**Fix.** New queues begin at the last closure that a copy has passed and ZooKeeper lacks, with the catalog after it (`NewQueues.notBefore`). A closure is a barrier, so that copy has all that lies before it.
If another shard has not passed it, no start fits both, and all tables are copied again.

**Cost.** That resync of all tables, which takes unreported DDL, a stalled shard and lost queues together. During a pause it waits for an operator.

**Test.** `NewQueuesTest.channelsOnBothSidesOfACommitAfterAnEarlyClosureGoOn` and `shardsOnBothSidesOfALostEarlyClosureAreFilledAgain`. The simulation has no early closures.
