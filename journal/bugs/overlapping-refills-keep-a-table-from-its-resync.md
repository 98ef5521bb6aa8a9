# Overlapping refills kept a table from its resync

Fixed. Stop.

**Found by.** A reading of [the fix for one such job](a-table-that-its-refills-kept-locked-was-never-resynced.md).

**How it showed.** Three sessions each ran `TRUNCATE` and an `INSERT` of 3 s in a loop, and the table was rewritten. The site waited for it until they paused.

**Cause.** A resync left the queue for the table's lock after a second, so that its snapshot would hold up no `CREATE INDEX CONCURRENTLY`. Another job was always ahead of it for longer.

**Fix.** It stays in the queue for up to 25 s. After the first second another session watches, and cancels the wait as soon as a statement waits for its snapshot, or another table's resync is due.

**Cost.** That session. If capture freezes meanwhile, an index build can wait for the rest of the 25 s. A table whose lock takes longer than that to get still waits for a pause, as it does behind any long transaction.

**Test.** `RefilledTableTest`, with three jobs.
