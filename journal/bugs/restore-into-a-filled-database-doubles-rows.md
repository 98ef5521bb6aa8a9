# A restore into a database that Tidemark had filled doubled rows

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** Rows from a dump were restored into a replica that already had its tables. The restore reported that they exist, and went on. A
table without a key then showed each row twice. A restore that failed to load a table and went on left it empty in the same way.

**Cause.** Tidemark did not notice what a restore writes into its storage, or leaves out of it.

**Fix.** Every table of a copy has a statement trigger that refuses an insert from a session with the settings that all scripts of `pg_dump` and
`pg_restore` begin with, unless the database is itself being restored. And the materialized view that a restore fills last now lists the tables that
are empty at that moment. A `COPY` loads all of a table or nothing, so the gate quarantines just those before it opens the copy, and they are resynced
(`RestoredCopy`).

**Cost.** Two triggers for each table, whose condition apply evaluates once for each statement. After a restore, tables that really are empty are
closed until they have been resynced. The layout changed. [A check has since replaced the trigger](a-restore-without-triggers-doubles-rows.md).

**Test.** `RestoredDatabaseTest.aRestoreAddsNoRowsToADatabaseThatIsFilled` and `aTableThatARestoreHasLeftEmptyIsResynced`
