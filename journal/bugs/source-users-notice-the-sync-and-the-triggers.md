# A very short `lock_timeout` expires behind a sync, and the owner's dump no longer restores

Open. Harm to the source.

**How it showed.** A `lock_timeout` under 0.3 s can expire behind a sync, and a smart shutdown waits up to a minute. `pg_dump` of the source
has Tidemark's event triggers, which only a superuser can restore.

**Cause.** Any reader, idle session or event trigger does the same.

**What was tried.** Nothing yet. No fix is known.

**How to avoid it.** Use a `lock_timeout` of a second. Restore as a superuser, or leave Tidemark's objects out with `pg_restore -L`.

**Test.** `short_lock_timeout_fails_behind_the_initial_sync`, `owners_dump_of_the_source_no_longer_restores` in
[it/known-issues](../../it/known-issues), expected to fail.
