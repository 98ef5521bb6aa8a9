# A promoted head changed rows one by one if the statement had a cast

Fixed. Stall.

**Found by.** A tester of the fix for [a-head-lost-the-implicit-casts-of-a-condition](a-head-lost-the-implicit-casts-of-a-condition.md).

**How it showed.** Both worked before that fix. Neither is a wrong answer.
- On a promoted head, `UPDATE rank SET pos = pos + 1` gives 23505 for `pos numeric(6,0) UNIQUE DEFERRABLE`.
- There, an `UPDATE` or `DELETE` whose condition casts a column, as `n * 1.0 = 2` does, locks every row that the rest of its condition leaves. So does a cast of a parameter in a generic plan. Other writers wait.

**Cause.** A head sends no cast. So `postgres_fdw` reads the rows with `FOR UPDATE`, tests them itself, and changes each with a statement of its own, after which the shard checks its constraints.

**What was tried.** No change was built. Giving a promoted head its built-in casts back would undo that fix, and a `DELETE` could again hit the wrong rows, which is worse. `postgres_fdw` has no way to send only the casts that it prints.

**Fix.** A promotion [gathers the shards into one ordinary database](../gathering-shards.md). A third effect of the same cause [is on every head](default-collation-conflicts-on-a-head.md).

**Cost.** That of gathering.

**Test.** `ShardedPromotionTest.keysInheritanceAndTransactionsAreThoseOfOneDatabase`
