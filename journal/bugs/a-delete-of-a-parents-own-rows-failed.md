# On a promoted head, a `DELETE` of a parent's own rows failed

Fixed. Stop.

**Found by.** A tester of the fix for [promoted-head-differs-from-a-table](promoted-head-differs-from-a-table.md).

**How it showed.** `DELETE FROM ledger WHERE at < now()` gave XX000, "wholerow is NULL", if `ledger` had a child. So it did, also before that fix, if only one partition had a row trigger for `DELETE`, or an index across shards.
And an update of 3,000 rows of a child through its parent took 259 ms, not 11.

**Cause.** That fix gave a row trigger to the children's foreign tables. The plan then has a column for the old row, which is null for the other partitions, though PostgreSQL requires it of all that are changed row by row.

**Fix.** Before a table opens, all its foreign partitions get a row trigger for `DELETE` if one has any. The children's get theirs only if there is something to refuse; otherwise the parent checks once for each statement.

**Cost.** Every delete from such a table goes row by row. After you give a partition such a trigger yourself, run `SELECT tidemark.guard_changes('schema.table')` for the topmost table.

**Test.** `ShardedPromotionTest.keysInheritanceAndTransactionsAreThoseOfOneDatabase`. The writable head and its own tests are gone: a promotion now [gathers the shards](../gathering-shards.md).
