# A failure to read a table was taken for a stale generated value

Fixed. Lost data.

**Found by.** A tester of the fix for [tables that the WAL can restore](promotion-gave-up-on-a-table-that-the-wal-could-restore.md).

**How it showed.** The resync of a table with a stored generated column failed, for a reason that had nothing to do with that column. The status blamed the column, and `promote --source-lost` left the table out.

**Cause.** Any error of the query that compares stored values with their expression counted as a difference. A table with a difference is no longer intact.

**Fix.** Only a row that differs counts. An error is a failure to read, with the source's message, also if the expression raised it.

**Cost.** An expression that raises an error on the source is reported as a failure to read, and the resync is tried again.

**Test.** `LastWholeRowsTest.aFailureToReadIsNotTakenForAStaleGeneratedValueAndResyncWaitsForNeither`
