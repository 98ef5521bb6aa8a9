# The first sync never ended, because of an index's function

Fixed. Stop.

**Found by.** The review of the code at format 6.

**How it showed.** With an index on the usual wrapper `SELECT lower(unaccent($1))`, `check` passed, and the initial sync failed and began
again for ever.

**Cause.** The planner inlines the function under Tidemark's search path, which has only `pg_catalog`. Any error in reading one table failed
the whole attempt.

**Fix.** Such a table is read in the sandbox, without Tidemark's rights. If planning fails there for a missing name, one empty query is
planned under the database's usual path, and the session keeps the inlined expressions for the real one. A table whose query the source
still rejects is closed with that error, and resynced later. `check` does not try the queries.

**Cost.** One more empty query for each piece that is read in the sandbox.

**Test.** `IndexFunctionsTest.oneThatNeedsTheUsualSearchPathIsReadAndOneThatFailsClosesOnlyItsTable`
