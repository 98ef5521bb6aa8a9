# A head's promotion left out a table whose virtual column has a cast

Fixed. Lost data.

**Found by.** A tester of the fix for [a-head-lost-the-implicit-casts-of-a-condition](a-head-lost-the-implicit-casts-of-a-condition.md).

**How it showed.** On PostgreSQL 18, `promote` listed a table with `fee numeric(12,2) GENERATED ALWAYS AS (amount * 2)` as left out, and the head refused it for good. The shards kept its rows.

**Cause.** A virtual column may call only built-in functions. Since that fix, a head's casts are copies.

**Fix.** The head declares the column `STORED`. Its foreign tables store nothing, and read the shards' virtual column. If the head or any shard is older than 18, the head goes without the column.

**Cost.** A promoted head of 18 over an older shard no longer has virtual columns; the report lists them. The head computes the expression at each write, so an error in it fails the write and not the read.
It updates such a table [row by row](a-promoted-head-changes-rows-one-by-one.md).
Over older shards, a user's view [raises an error for that column](promotion-to-17-trips-over-a-parents-virtual-column.md).

**Test.** `ShardedPromotionTest.keysInheritanceAndTransactionsAreThoseOfOneDatabase`. The writable head and its own tests are gone: a promotion now [gathers the shards](../gathering-shards.md).
