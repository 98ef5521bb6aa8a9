# A full disk ruined ZooKeeper's log, and acknowledged frames were lost at the next restart

Fixed. Lost data.

**Found by.** The promise check at format 6.

**How it showed.** Each member's disk was full for a moment, and all went on. After a restart of all three, the ledgers of the last 24 s were forgotten, and the
source had released their WAL. If the write was cut in a record's first bytes, the server ended at every start with "Unreasonable length".

**Cause.** ZooKeeper flushes a buffer whose write has failed again, behind its first part, and a member goes on appending to that file. A reader takes the seam
for the end of the log.

**Fix.** `FailStopFiles` lets no write follow a failed one, and `EmbeddedZooKeeper` then starts the server anew, which begins a new log. That holds for a member
and for the standalone server, which Tidemark now assembles itself. A log that ends in its header is removed at the start.
The other files were read for the same fault. One more had it: [ZooKeeper's snapshots](a-failed-snapshot-replaced-a-whole-one.md). The bookie's journal ends its
thread at a failed write and does not flush when it closes, its entry log has a latch, and RocksDB never appends to a log that failed. A `lastMark` or `lastId`
that was cut short counts as absent, which only replays more. ZooKeeper's epochs, `run.json` and the certificates are renamed into place only when whole.
`UnsentFrames` writes at the end of its last whole frame, and each frame has a checksum.

**Cost.** A member whose write fails counts in elections only once it has caught up again, as after any restart. A member that cannot start now tries again and
logs why, as the standalone server did; it used to end the node.

**Test.** `FailedWriteTest.allThatWasAcknowledgedOutlivesAWriteThatWasCutShort`, `aLogThatEndsInItsHeaderDoesNotPreventTheNextStart`
