# A bookie's own files kept a small disk full

Fixed. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** With 60 MB of room above `queue.reserve`, the replica stood still for good, although every frame had been applied.

**Cause.** A bookie with empty queues kept up to 250 MB: its journal, its last entry log, and what RocksDB sets aside for its logs.

**Fix.** A journal file and an entry log take a sixteenth of the room that the bookie has when it starts, and 64 MB at most. RocksDB sets aside 1 MB for the index of ledgers, not 70.

**Cost.** With less than 1 GB of room, files are switched more often. If another program takes the room later, the files get smaller only with a restart.

**Test.** `QueueWriterTest.aBookieWithLittleRoomWritesSmallFiles`, `QueueWriterTest.aBookieWithOneFrameTakesLittleRoom`.
