# Another heap and new queues, both inside a commit with a wide row, stopped the replica

Fixed. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** One channel had applied a commit with a row of 6 MB, and the other had not. The data directory was removed, and the node started
with a heap that is too small for that row. The replica stood still, and the status did not say why.

**Cause.** The [record of the heaps](captures-with-different-heaps-judge-a-row-differently.md) was only in ZooKeeper, and was lost with it. The new capture
closed the table with a barrier, which the channel that had the commit never reached.

**Fix.** Each capture attempt also saves the record on the first copy, and new queues take it from there (`StoredRowLimits`). Capture then stops before that row, and names the heap that it needs.

**Cost.** One more table on a copy, and one more login for each capture attempt.

**Test.** `OversizedMessageTest.aRowIsJudgedByTheHeapThatCaptureHadWhenItWasWritten`.
