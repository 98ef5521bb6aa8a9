# A table that its refills kept locked was never resynced

Fixed. Stop.

**Found by.** An independent test of the core, which tried [the fix for frequent truncation](a-table-that-was-often-truncated-was-never-resynced.md) with slower refills.

**How it showed.** A job ran `TRUNCATE` and `INSERT` back to back, half a second each time, and the table got a column. The site stood still for all 151 refills, with "canceling statement due to lock timeout".

**Cause.** A try awaited the table's writer, and then asked for the lock for 50 ms: always just after the next refill had taken it. The description gave the lock up after each index.
And a reading that timed out withdrew the token before the `TRUNCATE` that would have ended the resync had committed.

**Fix.** After three such tries the table is *contended*. It then queues for its lock a second at a time, without awaiting writers in between, and keeps the lock for the one statement that describes it.
A reading that meets a lock or a new file keeps its token until capture has read the commits of the table's writers.
One wait without a limit was rejected: its snapshot would hold up `CREATE INDEX CONCURRENTLY` on every table.

**Cost.** The next refill waits for that statement. Each contended table delays every step of other resyncs by a second or two.

**Test.** `RefilledTableTest`. [Slower refills, and jobs that overlap,](overlapping-refills-keep-a-table-from-its-resync.md) needed more.
