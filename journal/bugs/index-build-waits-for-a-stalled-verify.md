# `CREATE INDEX CONCURRENTLY` on the source waits for a `verify` that only waits

Open. Harm to the source.

**How it showed.** 28 s was seen. It also waits for a `verify` that is reading, as for `pg_dump`.

**Cause.** `verify` keeps its snapshot while it waits for the replica.

**What was tried.** Nothing yet. The plan: feed the snapshot's watchdog only while rows are read.

**How to avoid it.** End the `verify`.

**Test.** `index_build_waits_for_a_stalled_verify` in [it/known-issues](../../it/known-issues), expected to fail.
