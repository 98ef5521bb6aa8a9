# A deferred constraint on a user's type left half of a transaction on promoted shards

Fixed. Wrong answer.

**Found by.** A tester of the fix for [deferred constraints](deferred-constraint-left-half-a-transaction-on-promoted-shards.md).

**How it showed.** An ordinary role's table on one shard had a `UNIQUE ... INITIALLY DEFERRED` on a domain. A transaction broke it, and its part on another shard was committed. The report had said nothing.

**Cause.** The head does not copy the values of an ordinary role's types, whose code it would run. For a table on one shard it then did nothing.

**Fix.** It does as for a table on several shards: the report lists the index, and the table refuses inserts and updates of what is indexed.

**Cost.** That refusal. Its hint names the trigger to drop, if the shard's own check is enough.

**Test.** `ShardedPromotionTest.keysInheritanceAndTransactionsAreThoseOfOneDatabase`. The writable head and its own tests are gone: a promotion now [gathers the shards](../gathering-shards.md).
