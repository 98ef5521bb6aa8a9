# Promoted shards took duplicates in a unique index

Fixed. Wrong answer.

**Found by.** Known at format 6.

**How it showed.** After a promotion of shards, two accounts could get the same number: a unique index other than the key held within each shard only.

**Cause.** PostgreSQL has no index across servers.

**Fix.** For each such index or exclusion constraint the head keeps the indexed columns of all rows in a table of its own, which has that index and is kept up by triggers. A table refuses writes until it is filled.
Where the index would run an ordinary role's code with Tidemark's rights, the table refuses inserts and updates of those columns with 0A000 instead, and the report lists it.

**Cost.** The head stores those columns, and reads them once before the table opens. Updates and deletes of such a table go to the shards row by row. `ON CONFLICT DO NOTHING` raises an error for a duplicate on another shard.

**Test.** `ShardedPromotionTest.keysInheritanceAndTransactionsAreThoseOfOneDatabase`. The writable head and its own tests are gone: a promotion now [gathers the shards](../gathering-shards.md).
