# While its promotion was ending, a head computed conditions in the shards' time zone

Fixed. Wrong answer.

**Found by.** A tester of the fix for [conditions in the shards' time zone](shards-computed-a-condition-in-their-own-time-zone.md).

**How it showed.** A client in Berlin ran `DELETE ... WHERE age(released, placed) <= '30 days'` as soon as the head took writes. That deleted 8,040 rows, where the source would have deleted 7,342.

**Cause.** The promotion made those functions `IMMUTABLE` again for the source's indexes and partition keys, from its first step to its last. Writes begin in between.

**Fix.** Each step on a head changes the labels and changes them back in its own transaction, so nobody else sees them.

**Cost.** Up to 14 more updates of `pg_proc` in each of those steps. Not measured.

**Test.** `ShardedPromotionTest.keysInheritanceAndTransactionsAreThoseOfOneDatabase`. The writable head and its own tests are gone: a promotion now [gathers the shards](../gathering-shards.md).
