# A rebuild failed while a queue's last frame was trimmed

Fixed. Stop.

**Found by.** A tester of the core.

**How it showed.** While [the queues stood still](a-slow-link-to-the-bookies-stopped-the-queues.md), a rebuild from the source failed at every try with "the replica needs frames of channel 3 that
have been trimmed". The status blamed the copy.

**Cause.** A rebuild takes up each queue after its last whole body, and reads the last frame to find that. If the last ledger is empty, that frame is in the one before, which may have been trimmed.

**Fix.** The chain says of each ledger whether it begins outside a body, so the frame before it is not read (`QueueReader.lastFrameBoundary`).

**Cost.** One more field for each ledger in ZooKeeper.

**Test.** `QueueWriterTest.aReaderCanBeginAtTheEndOfAQueueWhoseLastFrameIsTrimmed`.
