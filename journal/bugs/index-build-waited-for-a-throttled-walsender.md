# `CREATE INDEX CONCURRENTLY` on the source waited for a throttled walsender

Fixed. Harm to the source.

**Found by.** The promise check.

**How it showed.** It waited for 50 s, while the walsender waited to send a backlog. With capture throttled, it waited for as long as that lasted.

**Cause.** A walsender that has to open a system catalog anew, as in its first transaction, takes a snapshot and keeps it until it has sent that transaction.
Only [the extra decoders](index-build-waits-for-a-throttled-decoder.md) were ended when they waited for capture.

**Fix.** Capture ends its walsender if the queues are full, it waits to send, and a statement has waited for it for 3 s (`end-blocking-decoder.sql`). That of a frozen capture ends by `wal_sender_timeout`, after 10 s.

**Cost.** The new walsender decodes and sends the transaction again. [One that is merely slow is not ended](index-builds-kept-capture-at-one-transaction.md).

**Test.** `BacklogTest.anIndexBuildEndsAWalsenderThatWaitsForCapture`
