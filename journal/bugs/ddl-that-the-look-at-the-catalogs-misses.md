# Some DDL that fires no event trigger is still missed for a while

Open. Wrong answer. It concerns the commits that a walsender decodes, which by default are few unless the source [does not allow the physical decoder](../../docs/operating/decoding.md).

**Found by.** Known at format 6.

**How it showed.** While Tidemark is stopped, a superuser sets `event_triggers = off` in a session (PostgreSQL 17 and later), makes a partition with rows, and drops it. At the LSNs in between, the parent lacks those rows.

This and the first of the following need the triggers to be off: by that setting, in single-user mode, because they are no longer enabled `ALWAYS`, or in a transaction that stays open until they are enabled again.
The others also concern `EXPLAIN ANALYZE CREATE TABLE AS` and what goes with a session's temporary objects. From reading, unreported DDL is closed late, or not at all:
- if it is undone before the look; if a later report covers it, and it was no rewrite, no new key and no change of another type, or that report finds the table empty or dropped; if its type is locked; or if it needs no resync, and lies in a backlog of over 16 MB with no slot free;
- if a new table is dropped again before the look, and either has the name of a table that went just before it, or lies in such a backlog;
- at a site that does not wait for closed tables, if a new table is renamed or dropped before the look. Its first name gives 42P01 in the one case, and its columns 42703 in the other;
- before the queues were made anew, if a channel was in the middle of a large commit when they were lost, or if capture died between recording a closure and queueing it;
- at the LSNs that are vouched for while a transaction with only such DDL is in the WAL, but has yet to become visible and [send its invalidations](../one-way.md); or after a commit that [went on while it waited for a standby](commit-that-waited-for-a-standby-held-up-capture.md), if its DDL takes no lock, as that of text search does not;
- if a rename commits amid a look, in such a flood of DDL that the look has [started over twice](a-name-was-denied-between-two-looks.md). The table that takes the name is then missing until the next look.

Definitions that change without a trigger, as by `REASSIGN OWNED`, are in a promotion after a lost source only once they have been read, up to 5 s later. Its report says so.

**Cause.** A look shows the catalogs' present rows, and a row that was deleted or overwritten cannot be read.

**What was tried.** Capture [holds every commit until it has looked](ddl-without-a-trigger-shows-half-a-transaction.md), [uses the traces that are left](unreported-ddl-was-hidden-by-what-followed.md),
and [does not let a later report hide a rewrite, a key or a table](a-later-report-hid-unreported-ddl.md), [nor a second rewrite the first](a-reported-rewrite-hid-an-unreported-one.md). A source that has the triggers off by default is refused. For the rest `pgoutput` sends nothing, and no snapshot
of that time is left. Only the physical WAL has it. [Its decoder closes such tables at the very commit](../wal-catalogs.md#unreported-ddl), which ends the
case above while it is at work, also in the backlog of the initial sync, a restart or a failover. It is not at work after it has given up, for DDL in the moment after the slot is made, or for a backlog on a node that [has no stored catalogs](../../docs/internals/wal-catalogs.md#after-a-restart).
Nor does it mend the 42703 of a closed table's new column, or the cases of lost queues. [The options](../unreported-ddl.md) has what was not built.

Counting the catalog rows that can no longer be seen was [built](../experiments/attempts/ddl-that-the-look-at-the-catalogs-misses.patch), and not kept. The slot keeps them from being vacuumed, and the statistics count each index entry that a scan returns.
So [any role can tell](../experiments/attempts/ddl-that-the-look-at-the-catalogs-misses.sql) that a parent has lost a child, and a rollback does not count. Capture's first look then closed that parent for the backlog. On 18:

| History | Without the attempt | With it |
|---|---|---|
| The case above | A wrong answer | The site does not publish the LSN in between |
| An ordinary `DROP` of a partition, which the replica has; then an outage, with a cut-off in it | Right | **The cut-off does not give the parent's row** |
| A label is renamed and renamed back without triggers | Not run | Still a wrong answer |

The count tells neither when a row went nor whether a trigger fired, and such rows stay after the slot has passed them. So nightly maintenance could cost a cut-off its table, for the sake of one of the many forms above.
A note of the highest OID whose drop was reported should make that rarer. It was not built: an update that leaves its index entries alone cannot be counted, so the other forms would remain.

Weighed, and not built: from PostgreSQL 16 on, `debug_logical_replication_streaming` should make a walsender send every commit, and a commit record's length shows that it changed a catalog. But it does not show which table.
`ANALYZE` and the end of a session with temporary tables would look the same, so each would have to close every parent.

**How to avoid it.** Allow the physical decoder. Do not set `event_triggers = off` on the source, and leave Tidemark's triggers enabled `ALWAYS`.

**Test.** `partition_comes_and_goes_unreported` in [it/known-issues](../../it/known-issues), with logical decoding, expected to fail.
`UnreportedHistoryTest.undoneOrOverwrittenBeforeTheLook` has it, and passes, with the physical decoder.
