# A schema change, and every table, waits for a vacuum against wraparound

Open. Stall.

**How it showed.** On a large table that takes hours.

**Cause.** Such a vacuum does not give way, and eviction skips a process that has no role.

**What was tried.** Nothing yet. The plan: end it too. A plain role may do that only from PostgreSQL 18 on.

**How to avoid it.** Cancel that vacuum on the replica.

**Test.** `schema_change_behind_a_wraparound_vacuum` in [it/known-issues](../../it/known-issues), expected to fail.
