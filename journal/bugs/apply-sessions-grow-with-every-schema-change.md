# Apply sessions grow with every schema change, until the replica cannot keep up

Open. Stop.

**How it showed.** In the promise check, after 12 minutes of DDL, each apply backend on a copy had 225 MB of its own, in 32,252 memory contexts. It spent four fifths of its
time in `PlanCacheRelCallback` and `PlanCacheObjectCallback`. A copy stayed two minutes behind at 80 transactions a second.

**Cause.** A schema change replaces its table's PL/pgSQL functions, and a backend never frees the plans of one that was dropped. `DISCARD PLANS` only marks them.
Every invalidation walks all saved plans, so each change costs more than the last. An `ApplySession` lasts as long as its node has those channels.

**What was tried.** Nothing yet. A session could be replaced between two batches, after some number of schema changes.

**How to avoid it.** Restart the apply nodes after some hundreds of schema changes.

**Test.** `apply_session_grows_with_every_schema_change` in [it/known-issues](../../it/known-issues), expected to fail.
