# On a promoted head, a statement with `ONLY` found no rows, a parent fired the wrong triggers, and an aggregate could misread a date

Fixed. Wrong answer.

**Found by.** A tester of the fix for [a-head-lost-the-implicit-casts-of-a-condition](a-head-lost-the-implicit-casts-of-a-condition.md) found the first.
A developer, while fixing [promoted-head-changed-a-childs-row-with-its-parents](promoted-head-changed-a-childs-row-with-its-parents.md), found the others.

**How it showed.**

1. `SELECT ... FROM ONLY t` and `UPDATE ONLY t` found no rows, for any table.
2. A child's row that was changed through its parent got the parent's row triggers, and not the child's. So it also escaped the child's unique indexes across shards, which triggers keep.
3. With `enable_partitionwise_aggregate = on` and `DateStyle = German`, an aggregate that a shard computed took 3 February for 2 March.

**Cause.** Each table on the head is partitioned, and its partitions are foreign tables. Such a table has no rows of its own, and its partitions get its row triggers.
The third is [as in `fan_out`](fan-out-swapped-day-and-month.md).

**Fix.** The first two are refused with 0A000, and the third is answered (`promoted-head.sql`). Each table has extended statistics on an expression, which the planner folds whenever it opens the table.
That searches for `ONLY`, which it [can still miss](a-promoted-head-can-still-miss-only.md), and turns `enable_partitionwise_aggregate` off for the transaction if a shard would misread the reader's styles.
A trigger refuses to change a child's row through its parent if either has a row trigger for that change. An update passes the child's index across shards if it leaves its columns alone.
`TRUNCATE` of a parent is refused if a descendant has such an index, or a trigger for it.

No other kind of relation makes the first two right. A plain table with foreign children also has no rows under `ONLY`, a view or a foreign table cannot have row security, and a partitioned table cannot inherit.

**Cost.** [The search](the-search-for-only-slowed-a-promoted-head.md) takes about 0.04 ms for each table of a plan. A materialized view with `ONLY` is left unfilled, and the report lists it.
Where a trigger or an index across shards may differ, a child's rows are changed through a parent one by one and with all their columns. So a deferrable key is checked after each, and an update fails if only the child generates one of the columns.
A trigger that is made after the promotion has all such changes of the parent refused, until `SELECT tidemark.guard_changes('schema.parent')` narrows that to the child's rows.

**Test.** `ShardedPromotionTest.keysInheritanceAndTransactionsAreThoseOfOneDatabase`. The writable head and its own tests are gone: a promotion now [gathers the shards](../gathering-shards.md).
