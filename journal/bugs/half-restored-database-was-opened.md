# A gate opened a database that was still being restored

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** Tidemark ran while its replica was restored from a dump. As soon as its own small tables were loaded, the gate opened the
server, and a table that had not had its turn was empty for readers. A promotion did not look either.

**Cause.** The consistent LSN was taken as proof of the rows, but a restore loads each table by itself.

**Fix.** A copy has a materialized view, and `pg_dump` and `pg_restore` fill those last, also with `--jobs`. While it is not populated,
`Installation.requireRestored` makes the copy count as unavailable, for the nodes and for `promote`.

**Cost.** One more object on a copy, and one more query when a session opens. [What was left](restore-into-a-filled-database-doubles-rows.md).

**Test.** `RestoredDatabaseTest.aGateDoesNotOpenADatabaseUntilItsRestoreHasFinished`
