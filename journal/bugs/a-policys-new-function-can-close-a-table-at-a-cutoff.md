# A policy's new function still closed its table at earlier cut-offs

Fixed. Stop.

**Found by.** The work on [a policy's replaced function](a-replaced-policy-function-closes-a-table-at-a-cutoff.md), of which this is the remainder.

**How it showed.** The roles under the policy got 55000 for the unchanged table, if the policy calls a new `IMMUTABLE` function with constant arguments, or calls a replaced `PARALLEL SAFE` SQL function in a session with `force_parallel_mode`.

**Cause.** A guard knows a policy's call by a cursor that the filter keeps open (`policy-calls.sql`). The planner makes the first kind of call before there is one. In the second, the guard's statement runs in a worker, which has no cursors. A PL/pgSQL function is not affected.

**Fix.** The filter keeps such a cursor open while the planner simplifies the policy, too, and again while it plans the policy's subqueries. An independent test found that the first fix had missed `id = (SELECT admits())`. An SQL function's guard is in a subquery, which PostgreSQL runs in the leader.
To declare the function `STABLE` would have had to follow every change of a policy.

**Test.** `TodaysDefinitionsTest.atACutoff`
