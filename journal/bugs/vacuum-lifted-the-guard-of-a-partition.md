# A vacuum lifted the guard of a partition on the stopped source

Fixed. Lost data.

**Found by.** A tester of the fix for [a partition's list of triggers](stop-added-to-a-partitions-list-of-triggers.md).

**How it showed.** A partition had a trigger and no index. After a planned promotion and the next `ANALYZE`, also autovacuum's, a superuser's `INSERT` into it committed on the old source.

**Cause.** Its guard against inserts was the predicate of an index that is not ready. A vacuum that finds no ready index clears `relhasindex`, and then inserts load no index at all.

**Fix.** Only a partition with a valid index of its own gets that guard, or counts as guarded by it. The event trigger keeps that index from being dropped. Any other partition gets the trigger.

**Cost.** [Such a partition lists one more trigger](stop-adds-a-trigger-to-a-partition-without-an-index.md).

**Test.** `StoppedSourceTest`. That way of stopping the source has since been replaced by [closing its database](../closing-the-old-source.md), and its own tests went with it.
