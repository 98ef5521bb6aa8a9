# The stop of the source adds to the list of triggers of a partition without an index

Fixed. Status.

**Found by.** A developer, while fixing [the guard that a vacuum lifted](vacuum-lifted-the-guard-of-a-partition.md).

**How it showed.** After a planned promotion, `pg_trigger` has one more row for such a partition on the old source than in the promoted database.

**Cause.** The row is the guard against superusers' writes, as on every plain table.

**Fix.** The stop [closes the database](../closing-the-old-source.md), and puts nothing into it.

**Cost.** None.

**Test.** `StoppedSourceTest.notEvenASuperuserChangesTheSourceAndDestroyLeavesItClosed`
