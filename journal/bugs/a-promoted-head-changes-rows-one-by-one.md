# A promoted head changes rows one by one if the statement has a cast, and a head's `COLLATE "default"` conflicts

Open. Stall.

**Found by.** A tester of the fix for [a-head-lost-the-implicit-casts-of-a-condition](a-head-lost-the-implicit-casts-of-a-condition.md).

**How it showed.** All three worked before that fix. None is a wrong answer.
- On a promoted head, `UPDATE rank SET pos = pos + 1` gives 23505 for `pos numeric(6,0) UNIQUE DEFERRABLE`.
- There, an `UPDATE` or `DELETE` whose condition casts a column, as `n * 1.0 = 2` does, locks every row that the rest of its condition leaves. So does a cast of a parameter in a generic plan. Other writers wait.
- On any head, a column `name COLLATE "default"` that is compared with a column of another collation gives 42P22, unless the comparison is sent to the shards.

**Cause.** A head sends no cast. So `postgres_fdw` reads the rows with `FOR UPDATE`, tests them itself, and changes each with a statement of its own, after which the shard checks its constraints.
And PostgreSQL lets another collation win only over the built-in default, not over the head's copy.

**What was tried.** No change was built. Giving a promoted head its built-in casts back would undo that fix, and a `DELETE` could again hit the wrong rows, which is worse. `postgres_fdw` has no way to send only the casts that it prints.

**How to avoid it.** Change such keys in an order in which none collide. Give parameters and constants the column's type. Write `COLLATE` in the comparison.

**Cost.** None beyond the above.

**Test.** `promoted_head_checks_a_deferrable_key_after_each_row`, `promoted_head_locks_rows_that_it_does_not_change` and `default_collation_conflicts_on_a_head` in [it/known-issues](../../it/known-issues), expected to fail.
