# A query that began in a parallel worker read all rows of a table with row security

Fixed before any release. Security, on real tables.

**Found by.** An independent check of real tables.

**How it showed.** A `PARALLEL SAFE` function read a table that has a policy on the source. Called by a parallel plan, it gave all rows. Any reader can ask for such a plan.

**Cause.** The guard did not call `tidemark.admit` in parallel workers, since the query's leader had done so. That holds only for the plan that the leader sends. The guard of plans made the same mistake.

**Fix.** Both skip only that plan (`is_shipped` in `guard_plan.c`).

**Test.** `GuardTest.aTableThatAsksIsReadOnlyByThoseWhomTidemarksSqlAdmits`
