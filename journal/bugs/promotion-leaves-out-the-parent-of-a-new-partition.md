# After a lost source, a promotion leaves out a partitioned table that has just got a partition

Open. Wrong answer.

**How it showed.** In the promise check, a partition was attached 0.3 s before the source was lost. The promoted database denied the parent with 42P01, and had its
partitions as plain tables. The report listed the parent, but also a partition that the same commit had dropped, as "not replicated".

**Cause.** Bounds are only in the definitions, which are read about once a second. `PromotedTables` keeps a parent only if that reading has all its partitions.

**What was tried.** Nothing yet. The bound could travel with the schema change.

**How to avoid it.** Create the parent after the promotion, and attach the partitions. No row is lost.

**Test.** `promotion_leaves_out_the_parent_of_a_new_partition` in [it/known-issues](../../it/known-issues), expected to fail.
