# A long `CREATE TABLE AS` failed if it spanned `resync --all` or `destroy`

Fixed. Harm to the source.

**Found by.** The review of the code at format 6.

**How it showed.** It failed at its end with XX000, "cache lookup failed for function".

**Cause.** The triggers' functions were dropped while statements that had begun under them still ran.

**Fix.** After the triggers are dropped, the removal waits for the running statements that hold a lock of DDL (`running-ddl.sql`).

**Cost.** Both commands wait for such statements, and say so. A role that cannot see other sessions' states waits for their whole transactions.

**Test.** `NeighboursTest.aLongStatementOutlivesTheRemoval`
