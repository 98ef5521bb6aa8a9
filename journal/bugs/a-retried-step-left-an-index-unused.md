# A step that was tried again left its table's indexes unused

Fixed. Lost data.

**Found by.** `RandomSwitchoverTest` between 15 and 18, seed 102, in one of two runs.

**How it showed.** After going over and back, both with exit code 0, `pg_dump` no longer had the primary key of a partitioned table. The same can happen to an unlogged table or a materialized view, whose key PostgreSQL then neither enforces nor keeps up; that was not run.

**Cause.** PostgreSQL sets `relhasindex` in place. 15.14 tells other sessions only when that transaction commits, and only if it changed the flag; 15.18 does so at once. A batch of steps built the index, collided with another and was rolled back. The next try found the flag set. A session that still had the old row then granted on the table, and wrote `false` back.
The failed run's servers were gone, so that is inferred from its two collisions, and from plain SQL that has the same result. The comparison of the catalogs left out indexes and foreign keys, since some are made after writes open.

**Fix.** A step first gives the table's row a new version, so the flag commits or rolls back with it (`IndexSteps.touch`). And a switchover notes the source's indexes and foreign keys that the new primary lacks when writes open, and requires them at the end (`keys.sql`).

**Wrong guesses.** That a step had been marked as done without running, or that the apostrophe in the key's name had misled a parser.

**Cost.** One more `ALTER TABLE` for each index that is built in a transaction, and one more query on each side while writes are stopped.

**Test.** `RetriedIndexTest`, and `InterruptedSwitchoverTest.aDifferenceThatNoStepReportsKeepsTheOldSourceAsItIs` for the comparison.
