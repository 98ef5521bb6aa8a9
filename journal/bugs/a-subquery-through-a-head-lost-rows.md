# A subquery or a cursor through a head lost rows, with no fault

Fixed. Wrong answer.

**Found by.** A tester of clients.

**How it showed.** On an idle site, a correlated `EXISTS` or `LIMIT 1` over a join of a partitioned table said of 4 to 8 of 300 accounts that they had no posting
with a hold. A cursor that was read in savepoints, beside another read, skipped 5,000 rows at a time after `ROLLBACK TO`, and failed with 08006 after `RELEASE`.

**Cause.** The head asked its shards at once, by an asynchronous `Append`. That leaves fetches under way when the scan stops early, or the statement returns. PostgreSQL 15 and 18 both lose rows
if the `Append` is then scanned again, or a savepoint ends. We did not trace it there; with `enable_async_append = off` nothing is lost.

**Fix.** Each table's view turns that setting off for the transaction, while the query is planned (`scan_in_turn()`), so no default or `SET` of a reader's brings it back. The union of `fan_out` is read
once and to its end, and stays asynchronous unless its query reads another table. Foreign tables of their own for `fan_out` would have needed no such trick, but twice the locks in a schema change.
A promoted head never had asynchronous scans.

**Cost.** A head reads its shards one after another. Not measured. A cursor that first reaches a shard in a savepoint gets 34000 after `ROLLBACK TO`, as with any foreign table.
A function that is marked `PARALLEL SAFE` or `RESTRICTED` cannot read a table from a parallel plan on a head unless the setting is off already.

**Test.** `ForeignScansTest.aSubqueryThatStopsEarlyLosesNoRowsWhenItIsRunAgain` and `aCursorGoesOnAfterASavepointThatReadAnotherTable`
