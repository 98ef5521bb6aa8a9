# The search for `ONLY` slowed a promoted head, refused comments and strings, and was blind to a rule's join and a table's own policy

Fixed. Wrong answer.

**Found by.** A tester of the fix for [promoted-head-differs-from-a-table](promoted-head-differs-from-a-table.md).

**How it showed.** That fix caused all but the last.
- `FROM ONLY a JOIN ...` in a writing rule was no longer refused on a replica, and got the children's rows.
- On a promoted head, a read by key took 0.97 ms and not 0.15, or 4 ms with 2,000 SQL functions. A message of 4,000 updates took 44 s and not 0.7.
- There, `-- update only orders that are open` in a function got 0A000, as did such words in an `E'...'` string.
- `ONLY` in a table's own policy counted no rows.

**Cause.** The head used the replica's search, which is made for the few tables that are parents. It reads the whole message and all functions for each plan, and takes strings for code when in doubt.
And it was changed to look for a blank before the word in a rule, where PostgreSQL prints `(ONLY`.

**Fix.** The replica's search is as it was. A promoted head has its own (`promoted-head.sql`), which looks at the statement being planned, and reads the catalogs only if that has the word or is in an SQL function. It knows strings and comments.
The promotion finds the tables on which a view, rule, policy or set-returning function uses `ONLY`, and only those pay for looking at what is in use.

**Cost.** [It misses more](a-promoted-head-can-still-miss-only.md). On 18 with two shards and a busy machine, a read by key takes 0.14 ms of the head's CPU, 0.10 without the search, and 0.55 on one of those tables.
On 15, a message of 4,000 updates takes 0.85 s of it, and 0.46 without: each plan still copies the message to learn its length.
A rule or policy for one kind of write that has `ONLY` also refuses that table's use after another kind, in the same transaction.

**Test.** `OnlyTest`, `ShardedPromotionTest.keysInheritanceAndTransactionsAreThoseOfOneDatabase`. The writable head and its own tests are gone: a promotion now [gathers the shards](../gathering-shards.md).
