# Pausing, and waiting for an LSN

## Where to pause
An operator pauses to inspect a replica that is not changing, or to keep a mistake on the source from arriving. The pause has to survive a failover.
And a replica that restarts during the pause has to accept readers again, for which it must prove that it has all that was ever published (rule 7).

| Option | Verdict |
|---|---|
| Capture stops reading, as a disabled subscription does | Simplest. But if the source is lost, so is all that it committed during the pause, and the source retains all its WAL even when the queues have room |
| Workers stop at once, wherever they are | The only option that stops a backlog from being applied. But then there is no known upper bound on what has been published, least of all on a copy that is unreachable, so a server that restarts could not accept readers before a resume |
| **The gate is held at its present position** | Chosen. To the workers that is a stalled channel, which they handle already. The position covers all that was published, so it serves as the proof |

None of the others was built. The price is that a backlog below the gate is still applied. The gate is held before the pause is stored, and released
only after the resume is stored, so a new gate never finds a stored position that is too low. A promotion ends a pause, as in PostgreSQL: otherwise `--source-lost` would have left
out what the queues hold.

## A procedure, not a function
`SELECT wait(lsn), balance FROM accounts` would wait, and then read from the snapshot that it began with. Under `REPEATABLE READ`, the default
on heads, a function would not even see the LSN move. A procedure can commit between checks, holds no snapshot that would keep dead rows from being vacuumed, and
cannot be put into a query.

## The end of an idle WAL
A walsender sends only WAL that has been flushed, so a wait for an LSN near the end of an idle WAL can take long. An open transaction's last record is not flushed until the background writer logs its own record, every 15 s or so.
And at the start of a page, `pg_current_wal_insert_lsn()` lies past the page header, where no record ends. Rounding the LSN down would need the server's page and
segment sizes, and a wrong guess would give a wrong answer. So capture, which checks the source once a second anyway, commits an empty logical message if the WAL has not
been flushed up to where it ended at the previous check. A source that is busy, or idle and fully flushed, is never written to.

Time in `wait_for_lsn`, on an idle PostgreSQL 15 and a busy machine:

| The LSN is taken | |
|---|---|
| After a commit | 4.6 to 8.0 ms in six trials; 37 and 178 ms in two |
| During an open transaction, without the message | 5.3, 7.6, 9.3 and 19.1 s |
| The same, with it | 1.0, 1.2, 1.2 and 1.4 s |
