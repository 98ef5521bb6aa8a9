# A bookie's own files keep a small disk full

Open. Stop.

**How it showed.** With 60 MB of room above `queue.reserve`, the replica stands still for good, although every frame has been applied. Nothing is
lost, and the status names the disk.

**Cause.** A bookie with empty queues keeps up to 250 MB: its journal, its last entry log, and what RocksDB sets aside for its logs. Nothing refuses a
disk that is too small for that.

**What was tried.** A queue that holds back the gate [now writes in the reserve](frames-above-the-gate-keep-the-disk-full.md). On such a disk the
queued rows were then applied, but the disk stayed full. Smaller files were not tried.

**How to avoid it.** Leave at least 300 MB of room above `queue.reserve`. Once it has happened, free some space, or lower the reserve and restart the
node.

**Test.** `bookie_has_little_room_above_its_reserve` in [it/known-issues](../../it/known-issues), expected to fail.
