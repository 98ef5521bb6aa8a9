# A join with a LIMIT through a head returned rows that its WHERE excludes

Fixed. Wrong answer.

**Found by.** The review of the code at format 6.

**How it showed.** On a healthy head of PostgreSQL 17 or later, `postings LEFT JOIN holds ... WHERE NOT EXISTS (SELECT FROM freezes)
LIMIT 2` returned two rows although `freezes` had one. So did `WHERE $1` with a false parameter, in a generic plan.

**Cause.** A bug of `postgres_fdw`, which plain foreign tables show too: a join that is sent with its `LIMIT` loses every condition that
depends on no row. Some of the view's own guards are such conditions.

**Fix.** No join is sent to a shard. Each table's view on a head has a condition that stays on the head (`no-remote-join.sql`), which
keeps every join there. The views of `tidemark_portions` cannot have it, since `fan_out()` could then send no aggregate. So `fan_out()`
materializes `shard` if it is named twice, and a shard refuses a statement that reads two of its views.

**Cost.** Joins, aggregates and `LIMIT` are now always computed on the head, also for tables that lie on one shard. A `sum()` over
500,000 rows of such a table took 420 ms instead of 100 in one run on a busy machine, and 120 with `fan_out()`. A look-up by key costs the
same. A join of two portions, by their names or through `NOT MATERIALIZED` in `fan_out()`, fails with 0A000.

**Test.** `AnyPlanTest.aJoinWithALimitKeepsItsConditions`
