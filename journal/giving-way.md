# A copy gives way to the source's statements

## The problem
An initial sync or a resync holds `ACCESS SHARE` on a table while it reads a piece of it, and reads only as fast as the replica accepts the rows. An `ALTER TABLE` waits for that lock,
and every later statement on the table queues behind the `ALTER TABLE`. A thread in Tidemark used to terminate such a reading session after 2 s. But when Tidemark's process
was frozen or cut off, so was that thread, and the wait lasted until `tcp_user_timeout` (30 s) or the idle timeout (60 s). `verify` had no limit at all.

## Options
Only the chosen one was built.

| Option | Verdict |
|---|---|
| Timeouts of a second | They cannot tell a frozen reader from one that a slow replica holds back, and would end it though nobody waits |
| Keep each piece on the server (`WITH HOLD`), and send it without a lock | Every row is stored once more on the source, and `COPY` cannot read a cursor |
| The `ddl_command_start` trigger ends our reader | `TRUNCATE`, `LOCK` and `VACUUM FULL` fire no event trigger, and the trigger is not told which table is meant |
| **The same watchdog, as a loop on the source server** | Chosen. It needs no further connection: the session that holds the exported snapshot had nothing else to do |

The loop (`snapshot-watchdog.sql`) reads the lock table ten times a second. It recognizes Tidemark's reading sessions by an advisory lock, and knows from a second session's pings that the process is alive.

Terminating a reader used to abort the whole sync, which is why it was delayed for 2 s. Now the piece is read again in the same snapshot, and rows that were
already passed on are skipped by their `ctid`. Each retry reads half as many pages, so a table that is locked every second is still synced. That let us cut the delay to 200 ms.
With a shorter delay, the reading of such a table would make too little progress.

## Measured
PostgreSQL 15 on loopback, 3 cores, a table of 2.5 million rows. Each statement began while a reader was blocked in sending, and the table shows how long it took. The syncs ended with the source's count and sum of keys.

| Statement | The node runs | The node is frozen (`SIGSTOP`) |
|---|---|---|
| `LOCK TABLE` in the initial sync, three times | 0.13 to 0.23 s | 0.23 to 0.26 s |
| `LOCK TABLE` in a resync of the table, three times | 0.20 to 0.24 s | 0.20 to 0.29 s |
| `CREATE INDEX CONCURRENTLY`, once | | 1.1 s |

A network partition was not tried. The loop does not use the network, so it should behave in the same way.

## What remains
- A statement with a `lock_timeout` below 0.3 s can still fail behind a sync.
- `CREATE INDEX CONCURRENTLY` waits for the snapshot of an initial sync or a `verify` whose process is alive. Releasing that snapshot would mean starting the work again.
- The loop starts once the snapshot has been exported. A process that freezes just before, while its slot is being made, still holds up `CREATE INDEX CONCURRENTLY`.

## An unfit table at the first start
A first start used to be refused if any table was *unfit*, that is, could not be replicated as it stood, while the same table, created a second later, was merely closed. Tidemark now starts, closes that table and
says so. `check` still fails for it, since that is where an operator asks whether all is well, and a start that is refused for another reason lists the table too.
A name in `include` that matches no table, and missing privileges of Tidemark's role, still prevent a start: they are mistakes in the set-up, not problems of one table.
