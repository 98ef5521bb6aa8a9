# After a lost source, a promotion leaves out a table that was partitioned by a user's function or type in the last moments

Open. Wrong answer.

**Found by.** Developers or testers of this round's fixes; which of them was not recorded.

**How it showed.** A table is created whose partition key has a user's function, operator class or collation, or a user's type other than a plain column's enum, and the source is lost before the definitions are read again. The promoted database denies it and the tables above it with 42P01, and has their partitions as plain tables.
So it does for a new partition of a table whose key has a user's type other than an enum or a simple domain (or any, if a type was altered then). The report lists the parents. A partition of such a table that was attached again keeps its old bound if its rows fit, and [is listed](promotion-kept-an-old-bound-without-saying-so.md).

**Cause.** Such a key is only in the definitions, and so is a bound whose printing could take a lock or be outdated by a rename.

**What was tried.** [The other bounds](promotion-leaves-out-the-parent-of-a-new-partition.md), also [those of enums and domains](promotion-missed-the-last-bounds-of-an-enum.md), [plain keys](promotion-left-out-a-new-partitioned-table.md) and [all other keys that are built in](promotion-left-out-a-parent-with-a-built-in-key.md) now travel with the schema change.
What is left can run users' code, and only a reading of the definitions has that code, and says whose rights it needs.

**Cost.** None beyond that of those fixes.

**How to avoid it.** Create the parent after the promotion, and attach the partitions. Repeat an `ATTACH` of the last moments. No row is lost.

**Test.** `promotion_leaves_out_a_parent_with_a_new_level` and `promotion_keeps_an_old_bound_of_a_users_type` in [it/known-issues](../../it/known-issues), expected to fail.
