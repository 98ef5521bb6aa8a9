# On a promoted head, `ONLY` finds no rows, a parent fires the wrong triggers, and an aggregate can misread a date

Open. Wrong answer.

**Found by.** A tester of the fix for [a-head-lost-the-implicit-casts-of-a-condition](a-head-lost-the-implicit-casts-of-a-condition.md) found the first.
A developer, while fixing [promoted-head-changed-a-childs-row-with-its-parents](promoted-head-changed-a-childs-row-with-its-parents.md), found the others.

**How it showed.**

1. `SELECT ... FROM ONLY t` and `UPDATE ONLY t` find no rows, for any table.
2. A child's row that is changed through its parent gets the parent's row triggers, and not the child's. So it also escapes the child's unique indexes across shards, which triggers keep.
3. With `enable_partitionwise_aggregate = on` and `DateStyle = German`, an aggregate that a shard computes takes 3 February for 2 March. It has to group by the whole key that the head's table is partitioned by. With that setting off, as it is by default, the answer is right.

**Cause.** Each table on the head is partitioned, and its partitions are foreign tables. Such a table has no rows of its own, and its partitions get its row triggers.
The third is [as in `fan_out`](fan-out-swapped-day-and-month.md), but here no function of ours sees the query.

**What was tried.** Other kinds of relation, by hand on a promoted head:

- A plain table with foreign children also has no rows under `ONLY`.
- A view ignores `ONLY`, and a foreign table would pass it over. But PostgreSQL refuses row security on either (42809), so the source's policies would be lost.
- A partitioned table cannot inherit (42809), so a child cannot bring its own triggers to its parent.

For the third, a shard would have to read constants in each reader's style, and a foreign server has one set of options for all. That was not built.

**How to avoid it.** Leave `ONLY` out, change a child's rows under the child's name, and leave that setting off. Or promote a single server.

**Cost.** None: nothing was changed.

**Test.** `only_finds_no_row_on_a_promoted_head`, `promoted_head_fires_the_parents_trigger_for_a_childs_row` and `promoted_head_swaps_day_and_month_in_an_aggregate` in [it/known-issues](../../it/known-issues), expected to fail.
