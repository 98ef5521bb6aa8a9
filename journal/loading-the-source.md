# Getting the bank's load out of a real PostgreSQL

## The problem
The bench's source committed about 23,000 transfers a second, so every lag figure at 25,000 really measured transfers waiting for the source. An
[earlier experiment](experiments/peers/RESULTS.md) had reached 38,000 to 56,000, and we assumed that our load was less efficient.
It was not: those runs had `synchronous_commit = off`. With it on, they got 25,000 to 30,000.

## What limits it
We had suspected the hottest account, whose lock is held through the fsync. But samples of `pg_stat_activity` showed about two thirds of the sessions
waiting for `WALWrite`, and almost none for a row. Every session that waits for a WAL flush is woken after each flush, to find out whether its own commit was included.

| On 32 cores, 25,000 offered; single runs | Committed | Cores of the source | p99 of the commit |
|---|---|---|---|
| 64 connections, one transfer at a time | 26,060, still catching up | 11.9 | |
| 40 | 26,232, still catching up | 11.6 | 1,016 ms |
| 100, with `commit_delay = 300` and larger `wal_buffers` | 21,821 | 11.6 | |
| 16, each taking up to 8 overdue transfers in one round trip | 24,994 | 8.3 | 7.9 ms |
| **8, each taking up to 32** | 24,992 | 6.6 | 9.6 ms |

With `pgbench` on a busy machine, `open_datasync` gained 8% and `wal_init_zero = off` nothing.

## The choice
We chose the last row. A client (a *teller*) that finds several transfers overdue sends them together. Each is still its own transaction, with its own commit record,
and none counts as done until the last one's fsync has returned. **This is easier on the source:** it flushes less often, and releases an
account's lock before the flush. For a replicator nothing is easier: it is the same WAL at a higher rate, and lag still counts from when each transfer was due.
`--tellers 64 --pipeline 1` is the old load, and the scenarios and the `source` phase still commit one by one.

A new server also fills each 16 MB WAL segment with zeros first, which stopped all commits for 15 to 25 ms. One that has been up for a while
recycles its segments. So before it measures lag from PostgreSQL, the bench has every server create its segments, including the servers that Tidemark is compared with.

## The baseline
Its bench has the old load. [`baseline-load.patch`](experiments/baseline-load.patch) gives `c4e923e` these two changes, and touches only `lab`.
