# With `track_counts = off`, old row versions were never removed

Fixed. Stop.

**Found by.** The review of the code at format 6.

**How it showed.** The replica's disk filled, and `check` had no objection.

**Cause.** The collector skipped a table whose count of inserts had not moved.

**Fix.** While the server does not count, the collector looks into each table. `check` refuses the setting too, since autovacuum needs it.

**Cost.** A replica with `track_counts = off` is refused.

**Test.** `EndlessWaitsTest.oldVersionsAreRemovedThoughTheServerStopsCountingRows`.
