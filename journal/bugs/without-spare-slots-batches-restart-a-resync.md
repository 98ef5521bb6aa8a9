# Without two spare slots, each large transaction with DDL restarted the resyncs

Fixed. Stall.

**Found by.** An independent test of [the fix for streamed transactions](a-streamed-transaction-lost-rows-after-rolled-back-ddl.md). That fix caused it.

**How it showed.** Under logical decoding with `max_replication_slots = 2`, a job ran `TRUNCATE` and inserted 20,000 rows every 4 s. Capture started about 30 times in 70 s, and the resync of a table with 1.5 million rows never ended. With `DELETE` it took 29 s.

**Cause.** Such a transaction cannot be decoded a second time without a slot. So capture starts again without streaming, and once more to resume that. Each start ends the running resyncs.

**Fix.** [No walsender streams any more](../no-streaming.md), so no transaction is doubted.

**Cost.** None of its own.

**Test.** `RetriedDdlTest`, in its step `withoutASpareSlot`. It looks for the restart, and not for the resync, which depends on the machine's speed.
