# The stop of the source adds to the list of triggers of a partition without an index

Open. Status.

**Found by.** A developer, while fixing [the guard that a vacuum lifted](vacuum-lifted-the-guard-of-a-partition.md).

**How it showed.** After a planned promotion, `pg_trigger` has one more row for such a partition on the old source than in the promoted database.

**Cause.** The row is the guard against superusers' writes, as on every plain table.

**What was tried.** [The guard that is no trigger](stop-added-to-a-partitions-list-of-triggers.md) let writes through here, which is worse. Giving the partition an index would scan it while the source is stopped.

**How to avoid it.** Compare only the rows that are not `tgisinternal`.

**Test.** `stop_adds_a_trigger_to_a_bare_partition` in [it/known-issues](../../it/known-issues), expected to fail.
