# A copy gives way to the source's statements

## The problem
A copy holds `ACCESS SHARE` on a table while it reads a piece, and reads only as fast as the replica takes the rows. An `ALTER TABLE` waits for that lock,
and every later statement on the table queues behind the `ALTER TABLE`. A thread of the copying process ended such a reader after 2 s. When the process
was frozen or cut off, so was that thread, and the wait lasted until `tcp_user_timeout` (30 s) or the idle timeout (60 s). `verify` had no limit at all.

## Options
Only the chosen one was built.

| Option | Verdict |
|---|---|
| Timeouts of a second | They cannot tell a frozen reader from one that a slow replica holds back, and would end it though nobody waits |
| Keep each piece on the server (`WITH HOLD`), and send it without a lock | Every row is stored once more on the source, and `COPY` cannot read a cursor |
| The `ddl_command_start` trigger ends our reader | `TRUNCATE`, `LOCK` and `VACUUM FULL` fire no event trigger, and the trigger is not told which table is meant |
| **The same watch, as a loop on the server** | Chosen. It needs no further connection: the session that holds the exported snapshot had nothing else to do |

The loop (`snapshot-watchdog.sql`) reads the lock table ten times a second. It knows its readers by an advisory lock, and that the process is alive by a second session's pings.

Ending a reader used to end the whole attempt, which is why it was put off for 2 s. Now the piece is read again in the same snapshot, and rows that were
already passed on are skipped by their `ctid`. Each retry takes half the pages, so a table that is locked every second is still copied. That made 200 ms affordable.
A shorter time would leave a piece of such a table too little time to get anywhere.

## Measured
PostgreSQL 15 on loopback, 3 cores, a table of 2.5 million rows. Each statement began while a reader was blocked in sending; the copies ended with the source's count and sum of keys.

| Statement | The node runs | The node is frozen (`SIGSTOP`) |
|---|---|---|
| `LOCK TABLE` in the first copy, three times | 0.13 to 0.23 s | 0.23 to 0.26 s |
| `LOCK TABLE` in a new copy of the table, three times | 0.20 to 0.24 s | 0.20 to 0.29 s |
| `CREATE INDEX CONCURRENTLY`, once | | 1.1 s |

A cut network was not tried. The loop uses none, so it should act alike.

## What remains
- A statement with a `lock_timeout` below 0.3 s can still fail behind a copy.
- `CREATE INDEX CONCURRENTLY` waits for the snapshot of a first copy or a `verify` that is alive. Giving that up would mean starting it again.
- The loop starts once the snapshot has been exported. A process that freezes just before, while its slot is being made, still holds up `CREATE INDEX CONCURRENTLY`.

## An unfit table at the first start
A first start used to refuse if any table was unfit, while the same table, created a second later, was merely closed. It now starts, closes that table and
says so. `check` still fails for it, since that is where an operator asks whether all is well, and a start that is refused for another reason lists it too.
A name in `include` that matches no table, and missing rights of Tidemark's role, still stop a start: they are mistakes in the set-up, and no table's trouble.
