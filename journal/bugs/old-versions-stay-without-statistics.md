# With `track_counts = off`, old row versions are never removed

Open. Stop.

**How it showed.** The replica's disk fills, and `check` has no objection.

**Cause.** The collector skips a table whose count of inserts has not moved.

**What was tried.** Nothing yet. The plan: refuse the setting, and look at every table now and then.

**How to avoid it.** Leave `track_counts` on.

**Test.** `undo_is_never_removed_without_statistics` in [it/known-issues](../../it/known-issues), expected to fail.
