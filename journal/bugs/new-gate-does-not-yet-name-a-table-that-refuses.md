# For its first seconds, a new gate does not name a table that refuses

Open. Status.

**How it showed.** In the promise check, a table had refused for ten seconds when `run` was back from a restart. For 3 s its status had an LSN and no closed table. It did not report health.

**Cause.** [A table that is ahead of its site](status-does-not-name-a-table-that-refuses.md) is listed once the gate's own probe has seen it so for 1.5 s. A new gate starts that clock anew.

**What was tried.** Nothing yet. What the first probe finds could be listed at once.

**How to avoid it.** After a restart or failover, ask again in five seconds.

**Test.** `new_gate_does_not_yet_name_a_table_that_refuses` in [it/known-issues](../../it/known-issues), expected to fail.
