# DDL on the source waits for a lock on the signing secret

Open. Harm to the source.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** While a superuser's `REFRESH` of every materialized view is uncommitted, all DDL on lasting objects waits, whatever its `lock_timeout`.
A member of `pg_read_all_data` can bring that about too, by queueing for such a lock, as any role can for a system catalog.

**Cause.** The trigger reads the secret to sign its report, and a `REFRESH` without `CONCURRENTLY` locks the view exclusively.

**What was tried.** The trigger used to give up, which [hid the schema change](a-locked-signing-secret-hid-a-schema-change.md). An unsigned report would let any role close all tables.
[The other places for a secret](../hosted-sources.md) are in dumps or can be read by other roles.
The trigger could refuse such a `REFRESH`. But a job that refreshes every view, which the manual allows, would then fail each time, where now DDL waits only if it meets that job. So that was not built.
Nor was a copy in an unlogged table, which no such job locks. Everyone's `pg_dump` would have to read it, so only the planner's guard would keep the secret from every role.

**How to avoid it.** Leave the schemas whose names begin with `tidemark_` out of such a job, or refresh `CONCURRENTLY`.

**Test.** `ddl_waits_for_a_refresh_of_the_secret` in `it/known-issues`.
