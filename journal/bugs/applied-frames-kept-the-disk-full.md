# Frames that were all applied kept the bookie's disk full

Fixed. Stop.

**Found by.** The review of the code at format 6.

**How it showed.** The bookie's disk was down to its reserve, and stayed so although the replica had applied every frame.

**Cause.** A queue's last ledger is trimmed only once there is a next one, and no ledger was placed on a bookie that takes no frames. With 40 channels the last
ledgers can hold 1.3 GB.

**Fix.** If its last ledger has frames, a queue gets one more, on full bookies if need be; that writes only to ZooKeeper. It gets no second one, so a full disk
causes no stream of ledgers, and the status still names it. A ledger that ends in a frame above the gate stays until [that is applied](frames-above-the-gate-keep-the-disk-full.md).

**Cost.** None.

**Test.** `QueueWriterTest.theLastLedgerIsTrimmedWhileTheDiskIsFull`
