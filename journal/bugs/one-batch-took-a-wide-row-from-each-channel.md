# One batch took a wide row from each of its channels, and exhausted the heap

Fixed. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** After one transaction of 40 rows of 15 MB on 40 channels, the node sometimes ended with `OutOfMemoryError`, although
[that had been fixed](large-items-exhaust-the-heap.md). A dump of the heap showed one batch with about ten such rows.

**Cause.** The permit for a large item belongs to a connection, and a connection can serve many channels in one batch. How many it gets depends on timing.

**Fix.** A batch ends with the first channel that has moved while its connection holds the permit. The other channels' large items are not read until their turn.

**Cost.** More commits where several channels have rows above 1 MB. Not measured.

**Test.** `LargePartTest.aBatchTakesOneWideRowHoweverManyChannelsItHas`
