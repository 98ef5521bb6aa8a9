# A head that outlasts the node and all copies is left behind

Open. Stop.

**Found by.** A developer, while fixing [a-fresh-start-left-the-other-copies-behind](a-fresh-start-left-the-other-copies-behind.md).

**How it showed.** The only node and every copy returned empty. Tidemark started as a new replicator, and refused the head: "The database is not a head of this replicator".

**Cause.** A head has the replicator's id, but not its `Setup`. Its tables are partitioned by the old plan, which a new one need not repeat.

**What was tried.** Nothing was built. To keep the id without the plan could give wrong answers. The head would have to store the plan.

**How to avoid it.** Give the head a new database, and repeat its grants. Keep a second copy on another machine.

**Test.** `head_alone_survives` in [it/known-issues](../../it/known-issues), expected to fail.
