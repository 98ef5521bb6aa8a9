# New queues started above a lagging shard, which skipped commits

Fixed. Lost data.

**Found by.** The review of the code at format 6.

**How it showed.** Shard 0 had been rebuilt from the source while shard 1 lagged. The data directory was then lost. Shard 1 ended
with 1,494 rows of 2,000, and the status was fine.

**Cause.** `ClusterBootstrap.adopt` started the new queues at the first copy's oldest catalog. For a rebuilt copy that is its
snapshot, above the other shard's position.

**Fix.** `NewQueues.after` takes the oldest catalog of all first copies. Each copy has all commits up to its own oldest catalog,
so the start is at or below every one.

**Cost.** None.

**Test.** `NewQueuesTest.aShardThatLagsBehindARebuiltOneSkipsNothing`. The simulation has a third kind of run, `RESTORES`, which
loses the queues of whole clusters; `SabotageTest` puts the bug back as `NEW_QUEUES_FOR_THE_FIRST_SHARD`.
