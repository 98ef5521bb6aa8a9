# A wait for a turn at a wide row counted as a lost connection

Fixed. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** While one channel's batch with a wide row was slow, all of the copy's connections were closed with "the replica neither works on a
batch nor answers it". A batch that always takes over two minutes would have been started again for ever.

**Cause.** Connections [take such rows one at a time](large-items-exhaust-the-heap.md). One that waited for its turn had an idle server process, and
so looked like one whose answer is lost.

**Fix.** That wait does not count as silence. The connection whose turn it is, is still watched.

**Cost.** None.

**Test.** `SlowBatchTest.aWideRowMayWaitForItsTurnLongerThanAConnectionMayBeSilent`
