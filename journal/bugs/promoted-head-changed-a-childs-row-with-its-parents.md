# On a promoted head, a change of one row of a parent changed rows of its children too

Fixed. Lost data.

**Found by.** A tester of the fix for [a-head-lost-the-implicit-casts-of-a-condition](a-head-lost-the-implicit-casts-of-a-condition.md), which made it common.

**How it showed.** `past` inherits from `ledger`. `UPDATE ledger SET amount = amount + 1 WHERE id = 1` also overwrote row 101 of `past`, and `DELETE FROM ledger WHERE id < 1.5` deleted it.
And `ledger` lacked a child's rows that were on a shard which had none of its own.

**Cause.** The head left inheritance out, but the shards did not. `postgres_fdw` turns a statement that it cannot send whole into `UPDATE ledger ... WHERE ctid = $1`, without `ONLY`, and each child may have a row with that `ctid`.

**Fix.** No table inherits on a shard behind a head, so a `ctid` names one row. Each descendant gets its own copy of the checks that it inherited.
On the head, a parent has its descendants' tables on the shards as further partitions, with bounds that no insert reaches and no condition excludes.

**Cost.** A query of a parent has a foreign scan for each descendant and shard. On a shard itself, a parent shows only its own rows.
[A change for which triggers would differ is refused](promoted-head-differs-from-a-table.md).

**Test.** `ShardedPromotionTest.keysInheritanceAndTransactionsAreThoseOfOneDatabase`. The writable head and its own tests are gone: a promotion now [gathers the shards](../gathering-shards.md).
