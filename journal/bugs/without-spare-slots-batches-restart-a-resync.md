# Without two spare slots, each large transaction with DDL restarts the resyncs

Open. Stall.

**Found by.** An independent test of [the fix for streamed transactions](a-streamed-transaction-lost-rows-after-rolled-back-ddl.md). That fix causes it, and stays, since it ends a loss of rows.

**How it shows.** Under logical decoding with `max_replication_slots = 2`, a job ran `TRUNCATE` and inserted 20,000 rows every 4 s. Capture started about 30 times in 70 s, and the resync of a table with 1.5 million rows never ended. With `DELETE` it took 29 s.

**Cause.** Such a transaction cannot be decoded a second time without a slot. So capture starts again without streaming, and once more to resume that. Each start ends the running resyncs.

**What was tried.** Nothing. Capture could stay without streaming for as long as it has no slot.

**How to avoid it.** Keep two slots free.

**Test.** `batch_restarts_capture_without_spare_slots` in [it/known-issues](../../it/known-issues), expected to fail. It shows the restart, and not the resync, which depends on the machine's speed.
