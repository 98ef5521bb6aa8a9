# Bulk loads during a pause, or very wide rows, exhausted the heap at every start

Fixed. Stop.

**Found by.** The review of the code at format 6.

**How it showed.** After a pause in which 40 tables each got 6.5 MB, or one transaction of 40 rows of 15 MB, the node ended with `OutOfMemoryError` at
every start.

**Cause.** A part of up to 8 MB, or a row of up to 16 MB, was one item, and every channel held one at the same time. Nothing counted the frames that a
worker kept.

**Fix.** Capture sends a transaction in chunks once it has 512 kB for one channel, and flushes before a channel's frame is full. So only a wide row
spans frames. A copy's connections take such an item one at a time (`LargeItemPermit`), from the queue and from the stage. The frames that workers
keep between batches have one bound for each copy, 48 MB. A worker that would exceed it forgets its frames, and reads them again when it can go on, so
none waits for room at a barrier or the gate.

**Cost.** A transaction with between 512 kB and 8 MB for one channel is now staged. Rows above 1 MB without large values are applied one at a time.
Not measured.

**Test.** `LargePartTest.wideRowsOnEveryChannelAtOnceFitInTheHeap`, `CaptureTest.aBulkLoadIsSent…`, `WorkerTest.forgottenFrames…`
