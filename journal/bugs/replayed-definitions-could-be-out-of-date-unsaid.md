# Replayed definitions could be out of date, with nothing said

Fixed. Wrong answer.

**Found by.** A review of [the definitions that travel with their commit](../definitions-with-the-commit.md), before their release.

**How it showed.** The source was lost before the next reading, and `promote --source-lost` exited with 0.
- A transaction had commented on a column and stayed open, while a `REVOKE` on that table and 260 other commands committed. The promoted database had the grant again.
- After `ALTER TABLE t DROP a, ADD d int`, a view `SELECT q FROM t x(p, q, r)` read the wrong column.
- A constant of a composite type kept its former attributes, or the former label of an enum in it.

**Cause.** The long transaction had printed the table with its grant. The replay mends that from the other transaction's report, which had been pruned. And only a rename printed what depends on an object, though aliases and constants go by position.

**Fix.** A copy keeps the last 256 reports that its readings have seen. A report that has missed the first of those [counts as in doubt](ddl-that-cannot-be-printed-holds-back-the-grants.md).
Dropping a column and altering a composite type print what depends on them, also through other types.

**Cost.** `DROP COLUMN` prints the views on its table.

**Test.** `LastRevokeTest.aLongTransactionDoesNotBringBackAGrantWhoseRevocationWasPruned`, `ReportedDefinitionsTest.everyKindOfDefinitionIsReportedWithItsCommand`
