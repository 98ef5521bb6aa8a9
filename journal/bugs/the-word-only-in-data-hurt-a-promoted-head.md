# On a promoted head, the word "only" in data slowed statements, and could fail a `COPY`

Fixed. Stop.

**Found by.** A tester of the fix for [the-search-for-only-slowed-a-promoted-head](the-search-for-only-slowed-a-promoted-head.md).

**How it showed.** With the string `'only 1'` in it, a message of 130 updates took 3 s and not 0.02. A `COPY` of the row `Private, only users can see it` got 0A000 if a trigger read `users`.

**Cause.** The search is slow on a text with many strings, and ran for each table of each plan, whatever followed the word. And the context that it searches ends with the row of a `COPY`, which it took for SQL.

**Fix.** It runs only if a comment or the table's name follows the word. The row is cut off first.

**Cost.** Data in which the word precedes the name of a table in use is still slow. If `lc_messages` is not English, the row may not be cut off.

**Test.** `ShardedPromotionTest.keysInheritanceAndTransactionsAreThoseOfOneDatabase`. The writable head and its own tests are gone: a promotion now [gathers the shards](../gathering-shards.md).
