# Some DDL that fires no event trigger is still missed for a while

Open. Wrong answer.

**Found by.** Known before this round.

**How it showed.** While Tidemark is stopped, a superuser sets `event_triggers = off` (PostgreSQL 17 and later), makes a partition with rows, and drops it. At the LSNs in between, the parent lacks those rows.
A table that is made by `EXPLAIN ANALYZE CREATE TABLE AS`, and dropped or renamed before capture has looked, gives 42P01 in between; that needs no trigger to be off.
From reading, unreported DDL is also closed late, or not at all:
- if its trace is gone by the look, as above, or a later report of the same table or of any type covers it, or its type is locked. That needs `event_triggers = off`, single-user mode, a trigger that is
  no longer enabled `ALWAYS`, or a transaction that stays open until the triggers are enabled again. So does a change to a known table in a backlog of over 16 MB, if the source has no slot free;
- before the queues were made anew, if a channel was in the middle of a large commit when they were lost, or if capture died between recording a closure and queueing it;
- at the LSNs that are vouched for while a transaction with only such DDL is in the WAL, but not yet visible on the source; or after a commit that [went on while it waited for a standby](commit-that-waited-for-a-standby-held-up-capture.md), if its DDL takes no lock, as that of text search does not;
- if a rename commits amid a look, in such a flood of DDL that the look has [started over twice](a-name-was-denied-between-two-looks.md). The table that takes the name is then missing until the next look.

**Cause.** A look shows the catalogs' present rows, and a row that was deleted or overwritten leaves nothing to see.

**What was tried.** Capture [holds every commit until it has looked](ddl-without-a-trigger-shows-half-a-transaction.md), and [uses the traces that are left](unreported-ddl-was-hidden-by-what-followed.md),
down to the `xmin` of the triggers' own rows. The two cases above leave none that names the table: `pgoutput` sends nothing for such a
transaction, and no snapshot of that time is left. Only the physical WAL has it, which many sources do not give out, and whose decoder knows that a catalog changed, but not to what.
Counting any catalog row from an unreported transaction was not built: `VACUUM FULL`, `REINDEX` and `REASSIGN OWNED` write such rows, and each would cost a resync.

**How to avoid it.** Do not set `event_triggers = off` on the source, and make no table under `EXPLAIN ANALYZE`.

**Test.** `partition_comes_and_goes_unreported` and `table_made_under_explain_is_dropped` in [it/known-issues](../../it/known-issues), expected to fail.
