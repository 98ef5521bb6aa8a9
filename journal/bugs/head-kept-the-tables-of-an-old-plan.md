# A head kept the foreign tables of an old routing plan

Fixed. Wrong answer.

**Found by.** A tester of the fix for [a-fresh-start-left-the-other-copies-behind](a-fresh-start-left-the-other-copies-behind.md).

**How it showed.** The only node lost its data directory while both shards were being rebuilt. After the next sync the head counted 0 rows in tables that had 1000, for good, and the status was `following`.

**Cause.** The unfinished copies had the replicator's id, but no plan, so the sync made a new one. A table that is not split gets its shard by its rank among the names, which one new table changes.
The head was accepted by the id alone, and went on asking the old shard.

**Fix.** A head stores its plan (`HeadPlan`). Whoever would open it, and a promotion before it changes anything, refuses it if one of its tables has other shards under the plan in force.
A plan that moves none of them is recorded in place of the old. The readers of a refused head get an error (08001 in the case above).

**Cost.** Such a head [needs a new database](head-that-alone-survives-is-left-behind.md). `tidemark_data.head` has one more column.

**Test.** `HeadOfAnotherPlanTest`, `RoutingPlannerTest.aNewTableMovesOnlyTheUnslicedOnesToAnotherShard`. The whole story is `head_alone_has_the_plan` in [it/known-issues](../../it/known-issues).
