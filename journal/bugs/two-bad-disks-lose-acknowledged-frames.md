# Two bad disks at once lose acknowledged frames

Open. Lost data.

**How it showed.** Two of three queue nodes return empty, and the third was down when a frame was written. The source has released that
WAL, so the replica stands still until `resync --all`. Nothing that was published is lost. By reading, frames can also be lost if a queue
node is restored with its memory, or if, without TLS, another Tidemark listens on a stopped node's ports
([what cannot be detected](../old-disks.md#what-cannot-be-detected)).

**Cause.** A frame is acknowledged by two bookies, and the source then recycles its WAL. A bookie checks its disk only when it starts.

**What was tried.** Nothing yet. No queue can keep a frame whose every copy is gone. The source could keep its WAL until every site has
applied it, as [with `[existing]`](existing-bookies-could-lose-frames-whose-wal-was-gone.md), but a stalled site would then fill the
source's disk, which replicated queues are there to prevent.

**How to avoid it.** Replace one disk at a time, and wait for "this node has caught up". Use TLS.

**Test.** `two_bad_disks_lose_acknowledged_frames` in [it/known-issues](../../it/known-issues), expected to fail.
