# On a head, `UPDATE` or `DELETE` with a replicated table in its `FROM` always failed

Fixed. Status.

**Found by.** The review of the code at format 6.

**How it showed.** A reader's change of its own table failed with 40001 "Try again", or with 42703 if the replicated table was split.

**Cause.** PostgreSQL fetches a foreign table's whole row for such a statement, and `ctid` too if it is partitioned. Selecting the guard's column
`_tm_refuse` raised, and a shard's view had no `ctid`.

**Fix.** The column is now a plain value, and its cast to an integer raises. Only the guard casts it, and the shard's planner still decides that. The
view has a null `ctid`.

**Cost.** The layout of shards and heads changed. A split table of the greatest width, 1594 columns, has no room for `ctid`, and [still gives 42703](update-from-the-widest-table-fails-on-a-head.md).

**Test.** `ShardGuardTest.aReaderChangesItsOwnTableByReplicatedOnesUnlessAShardRefuses`
