# A later report hid DDL that had fired no trigger

Fixed. Wrong answer.

**Found by.** Known at format 6, as part of [what the look at the catalogs misses](ddl-that-the-look-at-the-catalogs-misses.md).

**How it showed.** Tidemark was stopped, or busy, during two commands. At the LSNs in between:
- a table that was made by `EXPLAIN ANALYZE CREATE TABLE AS`, and then dropped, gave 42P01. All triggers were on;
- a table that was rewritten or given another key with `event_triggers = off`, and then got a column, had its old rows. So had one that was only rewritten, in a long backlog with no slot free;
- a label that was renamed in that way kept its old name, if any other type was altered afterwards.

**Cause.** The dropped table had left nothing for the look to see. A report that led to a table's present state accounted for all that had happened to it, and any type's report for all types.

**Fix.** Each is closed from the last LSN that was vouched for (`UnreportedDdl`).
- The trigger names each dropped table that was never published, and notes the WAL's position in a sequence that the look reads anyway. Capture then waits for that report, and gives the name to a closed table until the drop.
- A report says whether its own transaction made the table's file and its key. If none did, the change is older.
- A type's report accounts only for the tables that use that type.
- If the reports cannot be known, every table whose rows are not proven is closed.

**Cost.** No further round trip. Dropping a table that is not replicated makes capture wait for that commit, and scan a backlog of over 16 MB that has it. If that table is unlogged, or excluded only through its parent,
and is dropped while capture is down, sites wait from the backlog's start until the drop. A table that is altered just after its `TRUNCATE` is resynced as before, but closed a little earlier.

**Test.** `UnreportedHistoryTest.behindALaterReport`, `inALongBacklogWithNoSlotFree`
