# With quoted names, a join of two portions lost its conditions

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** After `SET quote_all_identifiers = on`, a join of two views of `tidemark_portions` with a `LIMIT`, or one in `fan_out()` with
`NOT MATERIALIZED`, [returned rows that its `WHERE` excludes](join-with-a-limit-lost-its-conditions.md).

**Cause.** The shard knew a join by its text, and `postgres_fdw` quotes names as the reader's setting says.

**Fix.** The shard looks for the alias that `postgres_fdw` gives a table only in a join, with or without quotes.

**Cost.** A semi-join of two portions, which the old pattern missed, now fails with 0A000 like any other join of them.

**Test.** `AnyPlanTest.aJoinWithALimitKeepsItsConditions`
