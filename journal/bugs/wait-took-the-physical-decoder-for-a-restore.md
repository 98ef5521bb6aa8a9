# `wait` took a source that the physical decoder reads for a restored one

Fixed. Stop.

**Found by.** A review of the physical decoder.

**How it showed.** Another database on the source's server wrote WAL, and the replicated one had no commit. `wait` exited with 1: "the source has lost WAL that Tidemark had already read". By reading, so did `resync TABLE`.

**Cause.** [If nothing reads the slot](stopped-queues-satisfied-wait-on-a-restored-source.md), a replica beyond the target proves a restore. The physical decoder does not hold the slot.

**Fix.** Its walsender counts as a reader.

**Cost.** None.

**Test.** `PhysicalDecodingTest.waitDoesNotTakeOtherWalForARestore`
