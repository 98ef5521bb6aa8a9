# DDL beside an open batch had the source decode it again

Fixed. Stall.

**Found by.** The bench on `core` with the batch. `HeldEventsTest.droppedKeepalivesLetChangesPassButNoCommit` tests half of the fix; no test provokes the search.

**How it showed.** All commits waited for 11 s at the daily roll of the partitions, while capture was "scanning WAL for reports of DDL".

**Cause.** By our reading, [the look at the catalogs was for a keepalive](../early-writes.md#on-500-tables). The batch's rows filled the held events before the DDL's report came.

**Fix.** Such a look vouches for nothing, and the keepalives are dropped.
