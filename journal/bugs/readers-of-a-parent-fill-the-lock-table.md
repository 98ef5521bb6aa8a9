# A few readers of a table with many partitions fill the replica's lock table

Open. Stop.

**Found by.** A tester of clients.

**How it showed.** A table had 365 partitions, and both servers the default `max_connections` and `max_locks_per_transaction`. Twenty open transactions each looked up one row through the parent.
The source answered all, with 148 locks. The replica gave seven of them 53200 (`out of shared memory`), with 33,672 locks. Rows were still published.

**Cause.** A parent is a view over all its partitions, so none is pruned before it is locked. Each has three tables and their indexes: about 2,600 locks for each reader.

**Why it is open.** On a single server, a query of the parent alone that compares its key now [locks a few partitions](../partitions-for-readers.md#a-tree-of-groups), so the case has become a join. That, and any query on a head, still locks all.
[`check` warns](check-did-not-warn-of-a-parents-locks.md). Tidemark makes no server but the demo's, so it cannot choose the setting. PostgreSQL locks every table that a view names before it plans, so the parent would have to be a partitioned table, which is another layout.

**How to avoid it.** Read the partition by its name. Or raise `max_locks_per_transaction` on the replica, to the value that `check` names.

**Test.** `readers_of_a_parent_fill_the_lock_table` in `it/known-issues/readers.py`, expected to fail.
