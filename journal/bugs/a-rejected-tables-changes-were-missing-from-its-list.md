# The list of a left-out table's changes lacked those from a rejected change on, and those before a rewrite

Fixed. Lost data.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A copy rejected one row of an `UPDATE`, and the source was lost before the resync had ended. [The list of the table's later changes](later-changes-of-a-left-out-table-were-thrown-away.md) had nothing of that transaction,
or of any until the resync was requested. It also lacked what a transaction had done to a table before it rewrote it, and what the other shards had applied.

**Cause.** The list began where the table was closed in the source's WAL. A copy that had closed it alone skipped its changes. What was already in its storage was deleted when the promotion exposed the last whole rows.

**Fix.** A copy keeps the changes that it skips, in a stream of their own that is never applied. The promotion lists them, and before them the row versions that the storage has above the last whole rows.

**Cost.** A table that a copy has closed takes room there for its changes. They count towards the 4 GB for tables that need an operator. The promotion scans such a table once more, after the others have opened.

**Test.** None any more: the list of changes was removed when [sites began to wait by default](../waiting-by-default.md).
