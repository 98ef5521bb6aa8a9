# Captures with different heaps judged a very large row differently

Fixed. Stop.

**Found by.** Known at format 6.

**How it showed.** A row that one heap could take closed its table with a smaller one. After a failover within that commit, some channels would have
had a barrier that the others lacked.

**Cause.** The largest row followed the heap of whichever node read it.

**Fix.** An attempt with another heap records it in ZooKeeper, with the highest watermark that it found (`RowLimits`). A row is judged by the heap
that is recorded for its LSN. So a larger heap still reopens a table, and a smaller one is still allowed. If a row from the time of a larger heap does
not fit, capture stops before it, and names the heap that it needs. Refusing every smaller heap would have made a larger one permanent.

**Cost.** That stop, in place of a closed table. One more znode; the first copy [has a duplicate](record-of-the-heaps-is-lost-with-the-data-directory.md).

**Test.** `OversizedMessageTest.aRowIsJudgedByTheHeapThatCaptureHadWhenItWasWritten`, `RowLimitsTest`
