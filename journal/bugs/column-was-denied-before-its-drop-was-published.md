# A column was denied before its drop or rename was published

Fixed. Wrong answer.

**Found by.** The promise check.

**How it showed.** A reader got 42703, and not 40001, for a column that existed at the consistent LSN: on a single server for some 50 ms, and on a spare head until the active one had published.
In a change that a head makes in several steps, it also denied the tables that the earlier steps had dropped or renamed. A head that a new gate took over while its schema was ahead did the same.

**Cause.** PostgreSQL looks names up in its latest catalog, and the new view was made before its LSN was published.

**Fix.** A placeholder with the old and the new columns has the view's name until the publishing transaction, which gives it back ([the design](../names-until-published.md)). Heads now hold freed names in the same way as a
single server, in the database and not in the gate's memory.
The rebuild of a shard also ends the sessions that `postgres_fdw` is still setting up, and those whose statements the server does not track; that was found by reading, and has no test.

**Cost.** In that moment `GRANT`, `REVOKE` and `CREATE VIEW` on the table raise 40001. It takes a superuser. The layout changed.

**Test.** `FreedColumnsTest`
