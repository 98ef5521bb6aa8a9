# The later changes of a table that a promotion left out were thrown away

Fixed. Lost data.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A table was rewritten, and the source was lost before its resync had ended. The rows that were inserted or updated after the rewrite had reached the replica, and were nowhere in the promoted database.

**Cause.** Copies kept a closed table's changes only if a promotion could apply them.

**Fix.** They keep those of every table that has been open. If the promotion cannot apply them, it lists them in a table `tidemark.missed_…` once the other tables are open, and the report names that.
The table itself [is still left out](promotion-leaves-out-a-table-that-the-wal-cannot-restore.md).

**Cost.** During any resync, the table's changes are staged twice on each copy.

**Test.** None any more: the list of changes was removed when [sites began to wait by default](../waiting-by-default.md).
