# `CREATE INDEX CONCURRENTLY` on the source waits for a sync or `verify` that is reading rows

Open. Harm to the source.

**Found by.** Known at format 6. The promise check at that format found it too.

**How it showed.** In the promise check it waited up to 13 s, behind an initial sync, rebuilds and `verify`. It waits as long as those read, also for an index on another table.

**Cause.** An index build waits for every older snapshot in its database.

**What was tried.** A snapshot [gives way when its sync hangs](index-build-waits-for-a-hung-sync.md). Where it gave way to a sync that was only slow,
repeated index builds [kept that sync from ever ending](index-builds-keep-a-sync-from-creating-its-tables.md).

**How to avoid it.** Build indexes after the sync, or set a `lock_timeout` and try again. Writers are not blocked meanwhile.

**Test.** `index_build_waits_for_a_sync_that_is_reading` in [it/known-issues](../../it/known-issues), expected to fail.
