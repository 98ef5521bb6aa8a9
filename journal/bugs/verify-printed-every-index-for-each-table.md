# `verify` printed every index of the database for each table

Fixed. Stall.

**Found by.** The promise check, run independently.

**How it showed.** 168 small tables took 80 s, and over 200 s in a cluster. `CREATE INDEX CONCURRENTLY` on the source waited for its snapshot meanwhile.

**Cause.** [A fix](verify-failed-beside-an-extension-in-public.md) had moved the printing into a `LATERAL` subquery, which the planner ran before it chose the table's indexes.

**Fix.** They are chosen first, in a materialized subquery.

**Cost.** None.

**Test.** `IndexListTest`.
