# `CREATE INDEX CONCURRENTLY` on the source waits for a sync that hangs

Open. Harm to the source.

**How it showed.** It never ends while the replica hangs in an initial sync or a rebuild. It also waits for a sync that is moving, as for
`pg_dump`.

**Cause.** The snapshot's watchdog is fed whether or not rows move.

**What was tried.** Nothing yet. The plan: feed it only while rows move.

**How to avoid it.** Stop Tidemark.

**Test.** `index_build_waits_for_a_hung_initial_sync` in [it/known-issues](../../it/known-issues), expected to fail.
