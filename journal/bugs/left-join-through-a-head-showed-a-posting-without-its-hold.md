# A left join through a head showed a posting without its hold

Fixed. Wrong answer.

**Found by.** The review of the code and the promise check at format 6.

**How it showed.** `postings LEFT JOIN holds` on a head found no hold for any posting, while `holds` was closed on the shard, or the
shard was already past a `TRUNCATE` of it. The second needs no fault. Both tables had to be on one shard, or the reader had to enable
partitionwise joins.

**Cause.** `postgres_fdw` sent the join to the shard, with the inner table's guard (`shard-guard.sql`) in its `ON`. There it is tested
only for rows that match, and an empty table has none.

**Fix.** The refusal no longer depends on a row or a plan. The guard columns of `shard-view.sql` are calls that the shard's planner
evaluates, so it proves the guard or raises before there is a plan. Also, [no join is sent to a shard](join-with-a-limit-lost-its-conditions.md).

**Cost.** The functions and views on a copy have changed. The cost in speed is that of the other fix.

**Test.** `AnyPlanTest.anOuterJoinIsRefusedWhileItsInnerTableIsClosed`.
`AnyPlanTest.randomQueriesAreRightOrRefused` runs random queries under random planner settings, with the rows that must not be
read removed from the storage. `-Dplans.queries` and `-Dplans.seed` make it longer or different.
