# A batch that took over two minutes was tried again for ever

Fixed. Stop.

**Found by.** The review of the code at format 6.

**How it showed.** 500 updates of one row did it if the table had a costly index.

**Cause.** A read timeout took the busy replica for a lost one.

**Fix.** An apply connection has no timeout. The session that watches the server notices when that is lost. It also ends the assignment
if a batch has been waiting for two minutes while its server process is gone, or waits for its client.

**Cost.** None.

**Test.** `SlowBatchTest.aBatchMayTakeLongerThanAConnectionMayBeSilent`, `aConnectionOnWhichNothingArrivesIsReplaced`.
