# Unreported DDL was missed if it was undone, or its table altered again, before capture looked

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** Tidemark was stopped, or busy, during both commands. At the LSNs in between:
- a table made by `EXPLAIN ANALYZE CREATE TABLE AS` and then altered gave 42P01, with all triggers on. So did any such table in a long backlog, if the source had no slot free;
- a parent had the rows of a partition that was detached and attached again, and lacked those of one that was made and dropped;
- a table that was rewritten, before or after a reported change, had its old values, and a label that was renamed and renamed back had its old name;
- after a change of the key alone, an update went to the wrong row.

**Cause.** [The look](ddl-without-a-trigger-shows-half-a-transaction.md) compared states, left the key out, and let any report of a table account for all its differences.

**Fix.** A report accounts for a table only if it leads to the present state, and for a new table only if it made it (`UnreportedDdl`). A table's
`Storage` has the columns of its key and the `xmin` of its rows in `pg_inherits`. The look also reads the `xmin` of the event triggers' own rows.
If they were disabled, even for a moment, all tables whose catalog rows have changed since the last look are closed, and all parents.
For an attempt's first look, that is since the slot's `catalog_xmin`. Without a slot to scan on, a new table that is not published is closed at once.
[What is left](ddl-that-the-look-at-the-catalogs-misses.md).

**Cost.** Any `ALTER EVENT TRIGGER` of Tidemark's triggers closes all partitioned tables for a moment, and resyncs the parents of plain inheritance and what has changed around that time.
While a trigger stays disabled, each change does so, even a `TRUNCATE`. The look also scans `pg_index` and the text search catalogs. Reports, catalogs and `/early-closures` have new fields.

**Test.** `UnreportedHistoryTest`
