# A superuser could still use sequences and large objects on the old source after a planned promotion

Fixed. Lost data.

**Found by.** Developers or testers of earlier fixes; which of them was not recorded.

**How it showed.** A superuser overrode the read-only default of the old source, and took a value of a sequence. The promoted database gave that value again. Large objects could be changed too,
and `EXPLAIN ANALYZE CREATE TABLE AS` made a table. After `destroy`, or if Tidemark's role was no superuser, so could every table.

**Cause.** PostgreSQL has no read-only mode that a superuser cannot turn off, and [no guard](../experiments/attempts/superuser-can-still-change-the-old-source.sql) can be put on a sequence.

**Fix.** The promotion [closes the database](../closing-the-old-source.md) with `ALLOW_CONNECTIONS false`, which binds superusers, and ends its sessions. `destroy` drops the slot from another database, and leaves the source closed.

**Cost.** Nobody can read the old source until it is opened again. Tidemark's role needs a connection to `postgres` or `template1`, and has to own the database.

**Test.** `StoppedSourceTest.notEvenASuperuserChangesTheSourceAndDestroyLeavesItClosed`
