# A waiting commit that Tidemark cannot see is acknowledged once the setting matches capture

Open. Lost data.

**How it showed.** A commit waits for a synchronous standby that is gone, and `synchronous_standby_names` becomes `'*'`. The source acknowledges the commit, which no standby has.
It takes `track_activities = off`, an installer without `pg_read_all_stats`, or a source that refuses the watch its session.

**Cause.** [Capture confirms no commit that waits](a-commit-that-waited-for-a-standby-was-acknowledged.md), but learns of those from `pg_stat_activity`.

**What was tried.** Nothing yet for this part. The plan: refuse the first two in `check` if the source has synchronous standbys.

**How to avoid it.** Never set `synchronous_standby_names` to `'*'`, and let no failover manager do so.

**Test.** `waiting_commit_that_cannot_be_seen_is_acknowledged` in [it/known-issues](../../it/known-issues), expected to fail.
