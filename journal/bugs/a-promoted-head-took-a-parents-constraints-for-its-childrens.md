# A promoted head took a parent's `NOT NULL` and unique index for its children's

Fixed. Lost data.

**Found by.** A tester of the fix for [a child's row that was changed with its parent's](promoted-head-changed-a-childs-row-with-its-parents.md).

**How it showed.** A child allowed nulls where its parent did not. Through the parent, `IS NULL` missed such a row, and `DELETE ... WHERE v IS NOT NULL` removed it.
And deleting a child's row through the parent took the parent's equal value out of its index across shards, which then let in a duplicate.

**Cause.** On a head, the children's rows are partitions of the parent. The planner trusts its `NOT NULL` for them, and its triggers fire for them.

**Fix.** Where a descendant allows nulls, only the shards have the parent's `NOT NULL`. The trigger that keeps the index passes over descendants' rows.

**Cost.** The head shows such a column as nullable, and [cannot have it as an identity column](a-parents-identity-hid-a-childs-null.md).

**Test.** `ShardedPromotionTest.keysInheritanceAndTransactionsAreThoseOfOneDatabase`. The writable head and its own tests are gone: a promotion now [gathers the shards](../gathering-shards.md).
