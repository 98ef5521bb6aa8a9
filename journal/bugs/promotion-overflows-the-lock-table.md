# A promotion that had to take back a change to very many tables ran out of locks

Fixed. Stop.

**Found by.** Known at format 6.

**How it showed.** The source is lost in the middle of a migration of some hundreds of tables. `promote` fails with "out of shared memory". Nothing is lost.

**Cause.** A promotion takes back all rows and schema changes above its LSN in one transaction.

**Fix.** If that runs out of locks, the schema changes are first taken back from the latest on, some ten tables to a transaction (`RewindToLsn.takeBackSomeChanges`). All that the rows need of the later catalogs is which keys were redefined,
so the first step stores that. The catalogs in between are no state of the source's, so the server refuses readers from then on, with 40001, until their tables are converted.

**Limits.** The rows are still taken back in one transaction, with a few locks for each table that has rows above the LSN. So are the views of an unfinished migration, whose number apply bounds.

**Cost.** One attempt that fails, and only where the promotion failed before.

**Test.** `HalfMadeMigrationTest`. `DdlBacklogTest` takes a backlog back one change at a time.
