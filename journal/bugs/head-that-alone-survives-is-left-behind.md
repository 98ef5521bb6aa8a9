# A head that outlasts the node and all copies is left behind

Open. Stop.

**Found by.** A developer, while fixing [a-fresh-start-left-the-other-copies-behind](a-fresh-start-left-the-other-copies-behind.md).

**How it showed.** The only node and every copy returned empty. Tidemark started as a new replicator, and refused the head: "The database is not a head of this replicator".
If a shard's rebuild had begun, the id is kept but the plan is new. The head is then refused if one of its tables has moved to another shard: it "was made for another routing plan".

**Cause.** A head has the replicator's id, but not its `Setup`. Its tables are partitioned by the old plan, which a new one need not repeat.

**What was tried.** Nothing was built. To keep the id without the plan [gave wrong answers](head-kept-the-tables-of-an-old-plan.md). The head now stores its plan, but a first sync does not ask the heads for one.

**How to avoid it.** Give the head a new database, and repeat its grants. Keep a second copy on another machine.

**Test.** `head_alone_survives` and `head_alone_has_the_plan` in [it/known-issues](../../it/known-issues), expected to fail.
