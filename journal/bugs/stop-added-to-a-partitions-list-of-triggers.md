# The stop of the source added to a partition's list of triggers

Fixed. Status.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A check compared `pg_trigger` for a partition on the old source and in the promoted database, to see that the same triggers fire there. It found one more on the source.

**Cause.** [The guard against superusers' writes](superuser-can-write-on-the-old-source.md) is a trigger. It is marked as internal, but such a query does not look at that.

**Fix.** A partition that has users' triggers gets a guard of another kind, for the sake of that comparison alone. PostgreSQL evaluates an `IMMUTABLE` function in a statistics object whenever it plans an update or a delete,
and one in an index's predicate whenever it inserts or truncates. The function refuses a transaction that holds a write lock. It also refuses the index's own build, so no row is read.
Other tables keep the trigger, and so does such a partition if the index cannot be made, or [if it has no index of its own](stop-adds-a-trigger-to-a-partition-without-an-index.md). A rule would not do: even an idle one makes `MERGE` and a `DELETE` in `WITH` fail.

**Cost.** Until `destroy`, those partitions show a statistics object and an invalid index. On a source that is opened again, both cost a look-up for each plan or session.

**Test.** `StoppedSourceTest`. That way of stopping the source has since been replaced by [closing its database](../closing-the-old-source.md), and its own tests went with it.
