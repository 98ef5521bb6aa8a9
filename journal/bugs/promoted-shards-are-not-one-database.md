# Promoted shards are not one database

Open. Wrong answer.

**How it showed.** After a promotion of shards, a unique index other than the key holds within each shard only, and a transaction is not
atomic across shards.

**Cause.** The head writes through `postgres_fdw`, which has no two-phase commit and no index across servers.

**What was tried.** No fix is known short of moving all rows to one server, which a promotion does not do.

**How to avoid it.** Make the site that you would promote a single server.

**Test.** `promoted_shards_take_duplicates` in [it/known-issues](../../it/known-issues), expected to fail.
