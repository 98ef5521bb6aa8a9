# Half a replay skipped a barrier after the queues were lost

Fixed. Stop.

**Found by.** The simulation.

**How it showed.** In the simulation (`RESTORES:24279`): the queues were lost while a worker was replaying a resynced table's deferred
changes. Its shard then stood still for good, with two channels at different barriers.

**Cause.** The worker's ordinal counted changes of a deferred chunk. New queues [replay nothing](resynced-table-opened-empty-after-the-queues-were-lost.md),
so it was taken to count the part's own changes, and the barrier was skipped.

**Fix.** For such a part, `Worker.dropDeferred` removes the deferred chunks and resets the ordinal in one transaction.

**Cost.** None.

**Test.** `ReplayTest.halfAReplaySkipsNoBarrierWhenTheResyncIsLostWithTheQueues`.
