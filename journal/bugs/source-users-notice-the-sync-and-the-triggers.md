# A very short `lock_timeout` expires behind a sync, and the owner's dump no longer restores

Open. Harm to the source.

**Found by.** Known at format 6.

**How it showed.** A `lock_timeout` under 0.3 s can expire behind a sync, and a smart shutdown waits up to a minute. [An index build
waits too](index-build-waits-for-a-sync-that-is-reading.md). `pg_dump` of the source has Tidemark's event triggers, which only a superuser can restore.

**Cause.** Any reader, idle session or event trigger does the same.

**Why no fix is possible.** No session can read a table without its lock, or keep a snapshot that an index build ignores, and it can give way only after
another has begun to wait. `pg_dump` leaves out only the event triggers of an extension. Tidemark installs no files on the source, and in an
extension of PostgreSQL's own, dropping Tidemark's schema would drop that extension.

**How to avoid it.** Use a `lock_timeout` of a second. Restore as a superuser, or leave Tidemark's objects out with `pg_restore -L`.

**Test.** `short_lock_timeout_fails_behind_the_initial_sync`, `owners_dump_of_the_source_no_longer_restores` in
[it/known-issues](../../it/known-issues), expected to fail.
