# What to do about DDL that leaves no trace

## The problem
Capture finds DDL that fires no trigger by looking at the catalogs before it passes a commit on. That misses what has been undone or overwritten by then.
A remedy had to add no round trip for a commit, work without a superuser, and send no excluded table's rows off the source.

## The options

| Option | Finds | Against |
|---|---|---|
| A publication `FOR ALL TABLES` of inserts | A table that comes and goes, if it gets rows. A trial made that case pass | It needs a superuser, and sends the excluded tables' rows |
| The same for the partitioned tables alone | Such a partition | Before 18 a walsender fails on WAL that is older than one of its publications, so an upgrade would need two lists. The physical decoder would have to send the same rows, only for capture to drop them |
| Close every table that a report will have resynced, from the last vouched LSN | Also a rewrite that a reported rewrite hides | Every ordinary rewrite would pay. In a backlog a waiting site would publish nothing from its start, and a promotion's last whole LSN would fall back to there |
| The counters of `pg_stat_sys_tables` for `pg_inherits` | That some partition came and went | They are flushed a second late, and count what was rolled back |
| **Close early unless the reporting transaction made the change itself** | A rewrite or a key behind any other report | It misses the second rewrite |
| **Report the old file from a trigger on `table_rewrite`** | [That one too](bugs/a-reported-rewrite-hid-an-unreported-one.md) | A fourth trigger |
| **Have the drop of an unpublished table leave a trace** | A table made under `EXPLAIN ANALYZE`, which any user can do | It cannot tell an unlogged table from a logged one |
| **Refuse a source that has the triggers off by default** | | A session's own `SET` cannot be seen |
| Follow the catalogs in the physical WAL | All of it | Not every source gives that out. [Built later](wal-catalogs.md#unreported-ddl) |

Only the four in bold were built, and the first was tried; [their entry](bugs/a-later-report-hid-unreported-ddl.md) has the costs, and [this one](bugs/ddl-that-the-look-at-the-catalogs-misses.md) what is left.

## Two things that were not obvious
- No catalog says whether a table's file is the present transaction's. But a rewrite takes the file of a transient table, whose number is that table's OID, and the lock on it is kept until the end.
- The report of the drop is not enough. A look that finds no difference vouches at once, and in a backlog the report is still far ahead. Hence the sequence.

A look can also see a drop that it does not yet vouch for, while it lets the table's creation pass. The next look then knew the table neither from a report nor from the catalogs, and closed it: once in 25 runs of a job with an unlogged staging table.
So each look hands the drops that it has found harmless to the next (`UnreportedHistoryTest.stagingTablesThatComeAndGoCloseNothing`).

## Details that the manual leaves out

### DDL that fires no trigger

Some DDL fires none, such as `EXPLAIN ANALYZE CREATE TABLE AS`, and any while the triggers are disabled. So capture passes on no commit
until it has looked at the source's catalogs, which takes no table's lock. If a table or one of its types differs from what the triggers
have reported, it is closed from the last LSN that was vouched for, and resynced. A new table is closed until it is copied, or dropped again.

- An ordinary look is one round trip: about 0.2 ms, and 2 ms for each thousand sequences that it reads. With physical decoding it reads, of over 200, only those that have moved, and commits under load need none, unless the source has a synchronous standby or an unlogged sequence.
- After DDL the catalogs are scanned, which takes about 20 ms for each thousand tables. So they are for a commit that has made a temporary table, for one with over eleven subtransactions under logical decoding, and for all if `track_counts` is off.
- A commit that needs a look waits until it is visible on the source, and all later ones behind it. One that waits for a synchronous standby goes on after a second if a later change is visible there, or 16 MB are behind it, unless it ran DDL
  or holds a lock as DDL does. After ten seconds `status` warns.
- After any `ALTER EVENT TRIGGER` of Tidemark's triggers, and while one is disabled, reports prove nothing. Every table whose catalog rows have changed since the last look is resynced.
  All parents are closed too; partitioned ones open again without a copy.
- With logical decoding, if a table has changed somewhere in a backlog of over 16 MB, the source may first have to decode that backlog once more, on a temporary slot, to find the report. The replica waits meanwhile.
  So it does if a table that is not replicated was dropped there. With no slot free, a table that was rewritten there is closed from the backlog's start.
- A source that has `event_triggers = off` as the default of the server, the database or a role is refused, unless you accept `event-triggers-off`.

Every second, or less often if that would take more than 3% of a core, a thorough comparison finds the rest. **DDL of a superuser who has turned the triggers off can
[still give a wrong answer](bugs/ddl-that-the-look-at-the-catalogs-misses.md) if it leaves no trace,** so `status` warns of a
disabled trigger. The physical decoder sees such DDL, while it is at work. A row that does not fit its table's known columns closes the table at once.
