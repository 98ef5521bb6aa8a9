# On a promoted head, a parent's identity column hid a child's null

Fixed. Lost data.

**Found by.** A tester of the fix for [a parent's constraints](a-promoted-head-took-a-parents-constraints-for-its-childrens.md).

**How it showed.** As in that bug: `IS NULL` missed the child's row, and a `DELETE` of the other rows took it too. It needs a source older than 18, where a child can drop that `NOT NULL`.

**Cause.** The step that makes an identity column sets `NOT NULL` by itself.

**Fix.** On a head, that step is left out if a descendant allows nulls in the column, and the report says so.

**Cost.** Inserts through that head have to give the column a value, until you give it a default. Its sequence is left out, and so is any other default that uses it; the report lists them.

**Test.** `ShardedPromotionTest.keysInheritanceAndTransactionsAreThoseOfOneDatabase`. The writable head and its own tests are gone: a promotion now [gathers the shards](../gathering-shards.md).
