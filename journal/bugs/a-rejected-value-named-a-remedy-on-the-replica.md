# A value that no replica can take named a remedy on the replica

Fixed. Status.

**Found by.** An independent test of the core.

**How it showed.** A row had a `circle` with a negative radius. The replica rejected it at each resync, and the status said "Fix the error on the replica", where nothing can be fixed. The manual listed no such value.

**Cause.** Every failure on the replica had that one remedy.

**Fix.** It also says to change such a row on the source, or to exclude the table. The SQLSTATE cannot choose between the two: a label that the replica's enum lacks gives the same.
[Such values](the-lowest-interval-closes-its-table.md) and [a row that fills its page](a-row-that-fills-its-page-holds-every-table.md) still close their table.

**Cost.** None.

**Test.** The step `aValueThatPostgresCannotReadIn` of `QuarantineTest`
