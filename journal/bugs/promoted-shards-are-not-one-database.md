# A transaction is not atomic across promoted shards

Fixed. Wrong answer.

**Found by.** Known at format 6.

**How it showed.** After a promotion of shards, one shard fails as a transaction commits. The client gets an error, and the other shard has committed its part.

**Cause.** The head wrote through `postgres_fdw`, which commits on one server after the other, and takes a snapshot on each.

**What was tried** ([the script](../experiments/attempts/promoted-shards-are-not-one-database.sql)). [Unique indexes](promoted-shards-took-duplicates.md) hold across the shards, and
[deferred constraints](deferred-constraint-left-half-a-transaction-on-promoted-shards.md) are checked before any shard commits, unless an ordinary role's table has one on a user's type or function. No check helps against a shard that fails after it.
For that a shard has to prepare its transaction. `postgres_fdw` refuses to, and a function that it calls on the shard cannot.

So a head was built that writes through `dblink`, and prepares and commits on all shards from a deferred trigger. A shard that failed as it committed then left nothing behind. But three things were worse than the bug:

- With reads through `postgres_fdw`, a transaction did not see its own writes: two deposits of 1 gave a balance of 1.
- With reads through `dblink`, no condition reaches the shard: an update by key took 0.5 s for a million rows, and not 1 ms.
- SQL on the head cannot learn of a `ROLLBACK`. The shard's transaction stays open with its locks, and the next commit made a deposit that had been rolled back.

A transaction manager on the head needs the server's callbacks, and so an extension in C.

**Fix.** A promotion [gathers the shards into one ordinary database](../gathering-shards.md). No head takes writes any more.

**Cost.** One server needs room for all rows, and no table is open while they are copied.

**Test.** `ShardedPromotionTest`, and `PromotionTest.aPromotionThatIsCutOffBeforeEachOfItsStepsStillEndsRight`
