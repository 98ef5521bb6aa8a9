# On a head, `UPDATE` or `DELETE` fails if a split table of 1,594 columns is in its `FROM`

Open. Status.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A reader's change of its own table fails with 42703, "column ctid does not exist".

**Cause.** For such a statement `postgres_fdw` fetches `ctid`, [which a shard's view supplies](update-from-a-replicated-table-fails-on-a-head.md). With Tidemark's six columns,
that of the widest table has PostgreSQL's 1,600 already.

**What was tried.** The column is there for every narrower table. Allowing one column less would close a table that can be read today.
Left to try: for that width, the shard's view calls a null `_tm_refuse` `ctid`, and the head maps it with `column_name`. An upgrade would have to change both together.

**How to avoid it.** Read the replicated table in a `WITH ... AS MATERIALIZED`.

**Test.** `update_from_the_widest_table_fails` in [it/known-issues](../../it/known-issues), expected to fail.
