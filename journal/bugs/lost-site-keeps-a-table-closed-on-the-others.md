# A site that was down kept a resynced table closed on the others

Fixed. Stop.

**Found by.** Known at format 6.

**How it showed.** It happens with `queue.copies = 1`, and lasts until that site is back.

**Cause.** The resync waits until every copy has its rows.

**Fix.** A resync ends once the queues have its rows, as with replicated queues. [Queues that are lost, or go back as a whole](resynced-table-opened-empty-after-the-queues-were-lost.md), were
already noticed. A bookie that goes back without ZooKeeper now is too: capture finds a watermark below the recorded end of a resync, and replaces the queues.

**Cost.** None.

**Test.** `NewQueuesTest.aResyncWaitsForNoSiteAndIsRepeatedIfTheBookieAloneLosesItsRows`, and the simulation, whose resyncs wait no longer either.
