# A revert spliced two histories into a walsender's stream, under default settings

Fixed. Wrong answer.

**Found by.** Reading the checks of the source's history, then shown with a proxy.

**How it showed.** The source's machine was reverted to a snapshot with its memory while a commit was on its way, and Tidemark's connections survived. The replica kept that commit, lacked the one that took its place, and went on.

**Cause.** Capture read each change once, and [one reading cannot tell](a-revert-can-splice-the-replication-stream.md). The only check needed `track_commit_timestamp`, which is off by default.

**Fix.** Without that setting, no commit or keepalive goes on before the source has decoded its WAL again, in SQL on a temporary copy of the slot (`SecondDecoding`). It returns each commit's LSNs and time, and a sum of hashes of its changes
 (`TransactionDigests`). A difference, or a commit that the walsender has left out, ends the stream. The next one has that WAL in its backlog, which needs no second reading.

| Other options | Why not |
|---|---|
| Check afterwards, before the slot is advanced | Readers get the spliced history meanwhile |
| Always decode only after a silence | It rests on how long a revert takes, so it is kept for when a decoding is dear |
| Hold the one walsender at a lock, by a row filter that opens a table, until its WAL has been flushed | It would be exact and quick, but needs a published table of Tidemark's and an exclusive lock every few milliseconds. Not tried |
| Read the commit records in a physical stream | Only where `pg_hba.conf` allows that, and there the physical decoder is at work |

**What went wrong at first.** Where no slot was free, capture started a new stream for each commit beyond the backlog. That is just as safe, but no resync outlasts its stream: `UnreportedHistoryTest.inALongBacklogWithNoSlotFree` stood still for 180 s.
Then it warned and went on. Now [it replaces only the walsender](a-revert-spliced-a-stream-with-no-second-decoding.md), and decodes again with `track_commit_timestamp` too.

**Cost.** It falls on logical decoding without `track_commit_timestamp`, and so on a handover too. It was not measured under load.
- One session and one temporary slot. Up to four decodings a second, each with a few lines in the source's log.
- A commit waits up to 250 ms and one decoding, in which the stream stands still. An LSN without a commit waits a second.
- Each decoding rereads the WAL from the slot's `restart_lsn`. [Above 64 MB](the-second-decoding-reread-every-open-batch.md) it is left out unless the source has been silent.

**Test.** `SplicedStreamTest.rowsThatTheSourceDecodesOtherwiseAreReadAgain`, for a small and a large transaction. Its proxy delivers the lost bytes. It reverts no machine.
