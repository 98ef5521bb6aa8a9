# A transaction is not atomic across promoted shards

Open. Wrong answer.

**How it showed.** After a promotion of shards, one shard fails as a transaction commits. The client gets an error, and the other shard has committed its part.

**Cause.** The head writes through `postgres_fdw`, which commits on one server after the other, and takes a snapshot on each.

**What was tried.** [Unique indexes](promoted-shards-took-duplicates.md) now hold across the shards. For atomic commits `postgres_fdw` would have to prepare its remote transactions, and it refuses `PREPARE TRANSACTION`.
SQL on the head cannot reach those transactions. What is left is to refuse every transaction that touches two shards, which is nearly every transfer, or to move all rows to one server, which a promotion does not do.

**How to avoid it.** Make the site that you would promote a single server.

**Test.** `promoted_shards_commit_half_a_transaction` in [it/known-issues](../../it/known-issues), expected to fail.
