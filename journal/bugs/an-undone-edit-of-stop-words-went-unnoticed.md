# An edit of stop words that was undone, or that a session had not read, went unnoticed

Fixed. Wrong answer.

**Found by.** A third look at [what was called unavoidable](a-generated-column-outlives-what-proved-it.md).

**How it showed.** While Tidemark was stopped, a word was added to the source's `english.stop`, a row was written, and the edit was undone. The replica computed another `tsvector`, and the table stayed open for good.
By reading, so it did when both servers got an edit, and a session of the source went on with the words that it had read before.

**Cause.** Only the file's contents were compared. The proof that nothing more could be known had overlooked the file's times.

**Fix.** If the file is more than ten minutes younger than the installation's `postgres.bki`, its time is part of the column's basis (`stop-words.sql`). Any later write then closes the table, and its resync compares each stored value with its expression.
The table stays closed while the database has a session from before that time. The time alone would not do: each minor upgrade and each failover would resync those tables.

**Cost.** With an edited file, a resync whenever it is written, and after a failover to a server that got it at another time. The site waits until the older sessions have ended.

**Test.** `VirtualColumnsTest.oneIsClosedWhenTheSourcesStopWordsAreEdited`.
