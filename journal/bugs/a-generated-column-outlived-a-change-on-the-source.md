# A generated column got other values after a change to the source's text search or collations

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** After the source's text search configuration or dictionary was changed without DDL, a column of `to_tsvector('english', ...)` got other values than on the replica.
Its table stayed open until the next full comparison, for up to ten minutes. A change while Tidemark was stopped, such as an upgrade of glibc or ICU, closed it only after the backlog.

**Cause.** Only the thorough comparison read what a column depends on, and commits do not wait for that.

**Fix.** [The look that each commit waits for](ddl-without-a-trigger-shows-half-a-transaction.md) reads it too: whenever the text search catalogs have changed, and at each attempt's first look.
The source gets another glibc or ICU only by a restart or a failover, and both end the attempt. A table whose basis differs is closed from the last LSN that was vouched for.
[What is left](a-generated-column-outlives-what-proved-it.md).

**Cost.** One query for each distinct expression at those looks. It locks no table.

**Test.** `GeneratedColumnsTest.soDoesAChangeOnTheSource`, `UnreportedHistoryTest.withoutATraceOnTheTriggers`. No library was upgraded in a test.
