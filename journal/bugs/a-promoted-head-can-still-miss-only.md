# A promoted head can still miss `ONLY`, and then finds no rows

Open. Wrong answer.

**Found by.** A developer, while fixing [the-search-for-only-slowed-a-promoted-head](the-search-for-only-slowed-a-promoted-head.md).

**How it showed.** `ONLY` finds no rows, and raises no error:
- in a view, rule, policy or inlined SQL function that is made after the promotion, or an inlined function that only another one calls;
- in a statement that an earlier message has given to SQL's `PREPARE`;
- in a message of more than 8 kB, after a nested comment or a tagged dollar quote, or before a name with Unicode escapes or with the name of the database;
- in an SQL function, if `lc_messages` is not English; in a policy that binds a view's owner and not the reader.

**Cause.** The head's tables are partitioned, and the planner does not tell [the guard](promoted-head-differs-from-a-table.md) whether it has `ONLY`. So the guard searches texts.

**What was tried.** The replica's wider search (`only.sql`) was run for each table of each plan, in commit `e7d61952`. It found most of these. But a read by key took 6 to 15 times as long,
a message of 4,000 updates 44 s and not 0.7, and it refused statements for words in their comments and strings. That is worse for a database that has to take over, so it was taken out.

**How to avoid it.** Leave `ONLY` out, or promote a single server. After you make a view, rule, policy or function, `SELECT tidemark.guard_definitions()` as Tidemark's role has it searched.

**Cost.** None beyond the above.

**Test.** `only_is_missed_in_a_later_view`, `only_is_missed_in_a_long_message` and `only_is_missed_before_the_name_of_the_database` in [it/known-issues](../../it/known-issues), expected to fail.
