# Pausing, and waiting for an LSN

## Where to pause
An operator pauses to look at a replica that stands still, or to keep a mistake on the source from arriving. The pause has to outlast a failover,
and a replica that restarts meanwhile has to open again, which by rule 7 takes proof that it has all that was ever published.

| Option | Verdict |
|---|---|
| Capture stops reading, as a disabled subscription does | Simplest. But what the source commits meanwhile is lost with it, and it keeps all its log even where the queues have room |
| Workers stop at once, wherever they are | The only one that stops a backlog. But then no one knows a bound on what has been published, least of all on a copy that is away, so a server that restarts could not open before a resume |
| **The gate is held at its present position** | Chosen. To the workers that is a stalled channel, which they handle already. The position covers all that was published, so it serves as the proof |

None of the others was built. The price is that a backlog below the gate is still applied. The gate is held before the hold is stored, and let go
only after, so a successor never finds one that is too low. A promotion ends a pause, as in PostgreSQL: otherwise `--source-lost` would have left
out what the queues hold.

## A procedure, not a function
`SELECT wait(lsn), balance FROM accounts` would wait, and then read from the snapshot that it began with. Under `REPEATABLE READ`, the default
on heads, a function would not even see the LSN move. A procedure can commit between looks, holds no snapshot that would pin dead rows, and
cannot be put into a query.

## The end of an idle log
A walsender sends only what is flushed. An open transaction's last record is not, until the background writer logs its own record every 15 s or so;
and at a page's start `pg_current_wal_insert_lsn()` lies past the header, where no record ends. Rounding the LSN down would need the server's page and
segment sizes, and a wrong guess would be a wrong answer. So capture's watch, which looks once a second anyway, commits an empty message if the log has not
been flushed to where it ended at the last look. A source that is busy, or idle and flushed, is never written to.

Time in `wait_for_lsn`, on an idle PostgreSQL 15 and a busy machine:

| The LSN is taken | |
|---|---|
| After a commit | 4.6 to 8.0 ms in six trials; 37 and 178 ms in two |
| During an open transaction, without the message | 5.3, 7.6, 9.3 and 19.1 s |
| The same, with it | 1.0, 1.2, 1.2 and 1.4 s |
