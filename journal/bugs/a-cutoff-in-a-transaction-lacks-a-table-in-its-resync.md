# A cut-off lacks a table whose resync the source could not foresee

Open. Lost data.

**Found by.** The work on [the function's refusal](the-source-confirmed-a-cutoff-that-lacked-a-table.md), of which this is the remainder.

**How it shows.** A transaction calls `tidemark_cutoff.create()`, and then runs `CREATE TABLE AS`. At that cut-off the table gives 55000, and only an export that excludes it succeeds. The table's present rows are right.
By reading, so it is if another transaction commits such DDL between the call and the commit. And before capture has read a commit, the source knows only of `CREATE TABLE AS`, `SET LOGGED`, a rewrite and a first primary key, and of other transactions' for one table at a time.
An independent test got a cut-off past it by replacing a primary key in the closing transaction: the trigger does not know the former key's columns. A changed type is not foreseen either.

**Cause.** The function looks when it is called. The resync's snapshot is later than the cut-off.

**What was tried.** The refusal was built. The following were only thought through.

| Way | Why not |
|---|---|
| The trigger refuses such DDL after the call | It would refuse a work table that is dropped before the commit, where the cut-off is whole |
| A cursor `WITH HOLD` looks again at the commit | Such a transaction cannot be prepared, and the cursor stays in a pooled session |
| A deferred trigger does | It needs a table of Tidemark's on the source, and fails a long transaction where no savepoint can catch that |
| The call keeps others' DDL out | No statement may wait because of Tidemark |

**How to avoid it.** Call the function last, and keep migrations out of its transaction. Run `tidemark wait --whole` between a migration and the closing transaction, and `tidemark cutoff list` after it.

**Test.** `cutoff_lacks_the_table_that_its_own_transaction_made` in [it/known-issues](../../it/known-issues), expected to fail.
