# Frames above the gate keep the bookie's disk full

Open. Stop.

**How it showed.** The disk comes down to its reserve while one channel is behind the others. One small frame of that channel would let everything be applied
and trimmed, but the bookie does not take it. Nothing is lost, and the status names the disk.

**Cause.** A full bookie refuses every frame. A ledger that ends above the gate cannot be trimmed, even if most of it is applied.

**What was tried.** [Ledgers that are all applied](applied-frames-kept-the-disk-full.md) are now trimmed on a full disk. For the rest, the channels that hold the
gate would have to write in the reserve. A full bookie takes only the writes of a ledger's recovery, so that needs a change to BookKeeper, which was not made.

**How to avoid it.** Keep `queue.cap` well below the room on the disk. Once it has happened, free some space, or lower `queue.reserve` and restart the node.

**Test.** `frames_above_the_gate_keep_the_disk_full` in [it/known-issues](../../it/known-issues), expected to fail.
