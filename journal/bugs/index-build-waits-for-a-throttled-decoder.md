# `CREATE INDEX CONCURRENTLY` on the source waits for a throttled backlog

Open. Harm to the source.

**How it showed.** It waits up to 30 s.

**Cause.** Each extra decoder stays in its `COPY` with a snapshot.

**What was tried.** Nothing yet. The plan: end those sessions after 3 s.

**How to avoid it.** Build the index when the replica has caught up.

**Test.** `index_build_waits_for_a_throttled_decoder` in [it/known-issues](../../it/known-issues), expected to fail.
