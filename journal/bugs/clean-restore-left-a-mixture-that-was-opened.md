# After `pg_restore --clean` a replica answered with old rows, even under the newest LSN

Fixed. Lost data.

**Found by.** A tester of the fix for [a restore that doubled rows](a-restore-without-triggers-doubles-rows.md).

**How it showed.** A replica's dump was restored into the same database with `--clean`. Something newer than the dump depended on Tidemark's objects: a user's view, or
a table that the source had created since. Readers then got the dump's rows at once. If the view was on `tidemark.progress`, they got them under the newest LSN, the gate opened the copy, and
`promote --source-lost --replica` made that a database without rows that had been published.

**Cause.** Such a restore cannot drop those objects, and goes on. The schema `tidemark` kept its OID, by which a restore was known. And the restore begins by dropping the
checks that refuse its rows, so a table that stayed got the dump's rows on top of its own.

**Fix.** A restore is known by the OIDs of two collations that nothing depends on (`schemas.sql`). It makes them before any table, so an older table has been left behind.
If there is one, the restore's last step fails, and neither a node nor `promote` takes the database (`restore.sql`, `left-behind.sql`). The same goes for a head.

**Cost.** Such a database has to be replaced, also if all that stayed is a table that is newer than the dump. The guard reads one more catalog row for each table of a statement. The layout changed.

**Test.** `RestoredDatabaseTest.aCleanRestoreThatLeavesTablesBehindIsNeverOpened` and `aCleanRestoreThatReplacesAllTablesCatchesUp`
