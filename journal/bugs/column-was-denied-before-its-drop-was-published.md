# A column or a table was denied before its drop or rename was published

Fixed. Wrong answer.

**Found by.** The promise check.

**How it showed.** A reader got 42703, and not 40001, for a column that existed at the consistent LSN: on a single server for some 50 ms, and on a spare head until the active one had published.
In a change that a head makes in several steps, it also denied the tables that the earlier steps had dropped or renamed. A head that a new gate took over while its schema was ahead did the same.
A table was also denied early if a new type took its name, if one change freed more than 426 names, and if it was renamed out of `include` just after an initial sync's snapshot.

**Cause.** PostgreSQL looks names up in its latest catalog, and the new view was made before its LSN was published.

**Fix.** A placeholder with the old and the new columns has the view's name until the publishing transaction, which gives it back ([the design](../names-until-published.md)). Heads now hold freed names in the same way as a
single server, in the database and not in the gate's memory.
Their number has no bound any more, a placeholder can stand beside a type of its name, and a sync selects tables by the names in its snapshot.
The rebuild of a shard also ends the sessions that `postgres_fdw` is still setting up, and those whose statements the server does not track; that was found by reading, and has no test.

**Cost.** In that moment `GRANT`, `REVOKE` and `CREATE VIEW` on the table raise 40001. While a placeholder stands beside a type, so does `pg_dump`. It takes a superuser.
One statement that drops some thousands of parents may now need a larger `max_locks_per_transaction` on the replica (read, not run). The layout changed.

**Test.** `FreedColumnsTest`, `RebuildTest.anInitialSyncKnowsATableThatIsDroppedJustAfterItsSnapshot`
