# A revert within half a second can splice two histories into a logical stream

Open. Wrong answer.

**Found by.** Reading the checks of the source's history, then shown with a proxy.

**How it shows.** The source's machine is reverted to a snapshot with its memory, and Tidemark's connections survive. The replica keeps a commit that the source has lost, lacks the one that took its place, and goes on. `tidemark verify` finds it.

All of this has to hold:
- A walsender decodes the WAL. [The physical decoder notices it](a-revert-spliced-the-physical-stream.md).
- [The slot keeps over 64 MB](the-second-decoding-reread-every-open-batch.md), and the source is back within 0.5 s of its snapshot. Otherwise the WAL is [read again](a-revert-spliced-the-logical-stream.md) before anything goes on.
- `track_commit_timestamp` is off, or the lost bytes are only keepalives.
- Tidemark has sent nothing on the replication connection since the snapshot. Otherwise the server misses bytes that will never be sent again, and the connection times out. A running capture answers every 0.1 s under load.
- It has passed on no commit since the snapshot. Each takes a question on a second connection, which breaks in the same way. If something hides that, [the note on the source has fallen](a-source-that-went-back-beneath-its-sessions-was-followed.md).
- The new history's first messages are exactly as long as the lost ones, and their transactions have the same ids.

**Cause.** Capture reads each change once. Take two runs from one snapshot. In the first, the source commits A, and sends it. In the second it does the same, but is reverted while A is in flight, and commits B, which differs from A only in a value. It sends B
under the same TCP sequence numbers, so the receiver discards it as a repetition. Both go on alike. Every byte that Tidemark receives is the same in both runs: the protocol has no checksum over earlier messages, and no LSN, transaction id
or note depends on the value. In the first run it must go on, so it does in the second. A standby is in the same position, since a WAL record's checksum does not cover the records before it.

**What is fixed.** With `track_commit_timestamp`, a walsender's commit waits until the look at the catalogs has found the same time in `pg_xact_commit_timestamp()` (`CommitTimeCheck`). The time in its `Begin` has to be the same too.
At a difference, capture starts again, and has passed nothing on. That costs a second round trip for each look, and a look for each 16 MB that capture falls behind. `SplicedStreamTest` shows it.

Two wider cases [have been fixed](a-revert-spliced-a-stream-with-no-second-decoding.md): a source with that setting or no slot to spare was not read again, however long the revert took.

**What was tried.** Reading everything again is exact, and was built. But each reading starts before the oldest open transaction: beside a batch, commits were 10 to 50 s late and [the source spilled 12 GB](the-second-decoding-reread-every-open-batch.md).
A new walsender has the same cost. Only thought about: a walsender stands still while it has only the first byte of a message, so two that take turns would send only flushed WAL. But a fast shutdown of the source then waits for a frozen capture.

Counters such as `pg_stat_replication_slots.total_bytes` depend only on lengths. TLS does not help, since each record is sealed with its number and not with the records before it.

**How to avoid it.** Allow [the physical decoder](../../docs/operating/decoding.md), or turn `track_commit_timestamp` on. Otherwise restart PostgreSQL before a reverted machine takes writes, or run `tidemark verify` afterwards.

**Test.** `revert_splices_the_replication_stream` in [it/known-issues](../../it/known-issues), expected to fail. Its proxy delivers the bytes of the second run. It reverts no machine.
