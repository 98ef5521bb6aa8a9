# A promoted head could still miss `ONLY`, and then found no rows

Fixed. Wrong answer.

**Found by.** A developer, while fixing [the-search-for-only-slowed-a-promoted-head](the-search-for-only-slowed-a-promoted-head.md).

**How it showed.** `ONLY` finds no rows, and raises no error:
- in a view, rule, policy or inlined SQL function that is made after the promotion, or an inlined function that only another one calls;
- in a statement that an earlier message has given to SQL's `PREPARE`;
- in a message of more than 8 kB, after a nested comment or a tagged dollar quote, or before a name with Unicode escapes or with the name of the database;
- in an SQL function, if `lc_messages` is not English; in a policy that binds a view's owner and not the reader.

**Cause.** The head's tables are partitioned, and the planner does not tell [the guard](promoted-head-differs-from-a-table.md) whether it has `ONLY`. So the guard searches texts.

**What was tried.** The replica's wider search (`only.sql`) was run for each table of each plan, in commit `e7d61952`. It found most of these. But a read by key took 6 to 15 times as long,
a message of 4,000 updates 44 s and not 0.7, and it refused statements for words in their comments and strings. That is worse for a database that has to take over, so it was taken out.

**Fix.** A promotion [gathers the shards into one ordinary database](../gathering-shards.md), whose tables need no guard.

**Cost.** That of gathering.

**Test.** `ShardedPromotionTest.keysInheritanceAndTransactionsAreThoseOfOneDatabase`
