# Frames above the gate kept the bookie's disk full

Fixed. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The disk came down to its reserve while one channel was behind the others. One small frame of that channel would have let
everything be applied and trimmed, but the bookie did not take it.

**Cause.** A full bookie refused every frame. A ledger that ends above the gate cannot be trimmed, even if most of it is applied.

**Fix.** A queue that is behind the highest watermark writes in the reserve until it has reached that (`QueueWriter`). Its entries are sent with the
priority of a recovery, which a full bookie takes. What is written there does not raise the mark, so the queues cannot go on overtaking one another.
The bookie takes no such entry once half of the reserve is gone, and the queue tries again every 10 s.

**Cost.** Up to half of `queue.reserve` is now used for frames. A bookie needs up to 250 MB above its reserve even with empty queues, for its journal, its last
entry log and its indexes' logs. With less, [the disk stays full](a-bookies-own-files-keep-a-small-disk-full.md), and the status says that it is full.

**Test.** `QueueWriterTest.aQueueThatIsBehindTheOthersCatchesUpInTheReserveAndGoesNoFurther`
