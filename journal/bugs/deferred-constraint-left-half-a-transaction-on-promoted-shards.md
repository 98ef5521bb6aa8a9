# A deferred constraint left half of a transaction on promoted shards

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A transaction wrote to two shards, and broke a `UNIQUE ... INITIALLY DEFERRED` of a table that lives on one of them. The client got 23505, and the other shard had committed its part. Nothing had failed.

**Cause.** The shard checked the constraint as it committed, and `postgres_fdw` commits on one server after the other.

**Fix.** The head [keeps the indexed columns](promoted-shards-took-duplicates.md) for such a constraint too, and so checks it before any shard commits. [A shard that fails](promoted-shards-are-not-one-database.md) is another matter.

**Cost.** The head stores those columns, and the table takes writes only once that is built.

**Test.** `ShardedPromotionTest.keysInheritanceAndTransactionsAreThoseOfOneDatabase`. The writable head and its own tests are gone: a promotion now [gathers the shards](../gathering-shards.md).
