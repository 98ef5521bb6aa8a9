# Apply sessions grew with every schema change, until the replica could not keep up

Fixed. Stop.

**Found by.** The promise check.

**How it showed.** In the promise check, after 12 minutes of DDL, each apply backend on a copy had 225 MB of its own, in 32,252 memory contexts. It spent four fifths of its
time in `PlanCacheRelCallback` and `PlanCacheObjectCallback`. A copy stayed two minutes behind at 80 transactions a second.

**Cause.** A schema change replaces its table's PL/pgSQL functions, and a backend never frees one that was dropped, nor its plans. `DISCARD PLANS` only marks them.
Every invalidation walks all saved plans, so each change costs more than the last. An `ApplySession` lasted as long as its node had those channels.

Every long-lived session on the source, a head and its shards was then measured over 640 schema changes. Three more grew. The collector kept each function that it had
replaced after a `DROP COLUMN`, since checking a body compiles it. It, the publisher and the index builder also prepared a new statement for each catalog, up to the driver's 256.

**Fix.** Between two batches, an apply session moves to a new backend once 20 tables have changed, or as many as it writes if those are more (`StalePlans`).
The old connection must still answer after the new one is open, so no restart of the server goes unnoticed. The collector does not check bodies, and catalogs are read with parameters.

**Cost.** A new connection, and planning its tables again, for each such number of changes. A node has one more connection to a copy for that moment.
If the server refuses it, [the old one goes on](a-full-server-stopped-apply-after-some-schema-changes.md).

**Test.** `LongSessionsTest`, `StalePlansTest`
