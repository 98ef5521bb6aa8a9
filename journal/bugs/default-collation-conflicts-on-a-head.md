# A column with `COLLATE "default"` conflicts with another collation on a head

Open. Stop.

**Found by.** A tester of the fix for [a-head-lost-the-implicit-casts-of-a-condition](a-head-lost-the-implicit-casts-of-a-condition.md).

**How it showed.** A column `name COLLATE "default"` that is compared with a column of another collation gives 42P22 on a head, unless the comparison is sent to the shards.

**Cause.** PostgreSQL lets another collation win only over the built-in default, not over the head's copy of it.

**What was tried.** No change was built. Without the copy, a shard would compare in another collation than the reader's.
A table's column could keep the built-in one. But a head's SQL can no longer name that, so each place that repeats a column's collation would have to write `pg_attribute`: foreign tables, filters, placeholders and guarded views. A subquery's column would still conflict.

**How to avoid it.** Write `COLLATE` in the comparison.

**Test.** `default_collation_conflicts_on_a_head` in [it/known-issues](../../it/known-issues), expected to fail.
