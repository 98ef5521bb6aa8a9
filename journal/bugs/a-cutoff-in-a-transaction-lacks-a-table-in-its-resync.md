# A cut-off lacks a table whose resync the source could not foresee

Open. Lost data.

**Found by.** The work on [the function's refusal](the-source-confirmed-a-cutoff-that-lacked-a-table.md), of which this is the remainder.

**How it shows.** A transaction calls `tidemark_cutoff.create()`. Before it commits, another commits `CREATE TABLE AS`. At that cut-off the table gives 55000, and only an export that excludes it succeeds. The table's present rows are right.
And before capture has read a commit, the source knows only of `CREATE TABLE AS`, `SET LOGGED`, a rewrite and a new primary key, and of other transactions' for one table at a time. A changed type is not foreseen.

**What is fixed.** Such DDL after the call, in the same transaction, now fails with 55000 (`after-ddl.sql`). That also refuses a work table which would have been dropped before the commit; a temporary one passes.
One `ALTER TABLE` that replaces a primary key is foreseen too (`note_replaced_key()`). The former key's columns are gone by then, so any new key counts, until capture has read it. `CutoffsTest.theSourceRefusesACutoffThatWouldLackATable` has both.

**Cause.** The function looks when it is called. The resync's snapshot is later than the cut-off.

**What was tried.** The refusal was built. The following were only thought through.

| Way | Why not |
|---|---|
| Date the resynced rows back, if no commit has touched the table since | Such a table is not published, so nothing tells of its changes. Its rows' `xmin` would show all but a `DELETE`. And a table that is in use is touched at once |
| A cursor `WITH HOLD` looks again at the commit | Such a transaction cannot be prepared, and the cursor stays in a pooled session |
| A deferred trigger does | It needs a table of Tidemark's on the source, and fails a long transaction where no savepoint can catch that |
| The call keeps others' DDL out | No statement may wait because of Tidemark |

**How to avoid it.** Call the function last. Run `tidemark wait --whole` between a migration and the closing transaction, and `tidemark cutoff list` after it.

**Test.** `cutoff_lacks_the_table_that_came_before_its_commit` in [it/known-issues](../../it/known-issues), expected to fail.
