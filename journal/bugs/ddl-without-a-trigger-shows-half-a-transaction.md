# DDL that fires no event trigger can show half a transaction

Open. Wrong answer.

**How it showed.** With the event triggers off, a new partition's posting is missing beside its hold. After `EXPLAIN ANALYZE CREATE TABLE
AS`, the table gives 42P01. Both last until capture has caught up and compared the catalogs.

**Cause.** Such DDL leaves nothing in the decoded WAL, and the new table is in no publication.

**What was tried.** Nothing yet. Two leads: a second publication `FOR ALL TABLES` of inserts only would show an unknown table's first row at
its own LSN, and the physical decoder sees every write to the catalogs.

**How to avoid it.** Do not turn event triggers off on the source, and create no table under `EXPLAIN ANALYZE`.

**Test.** `hold_without_its_posting_with_event_triggers_off`, `table_made_under_explain_analyze_is_denied` in
[it/known-issues](../../it/known-issues), expected to fail.
