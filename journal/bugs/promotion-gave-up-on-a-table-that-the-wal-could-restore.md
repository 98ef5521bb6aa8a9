# After a lost source, a promotion gave up on a closed table whose changes could have been followed

Fixed. Lost data.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A requested resync failed, or the table was altered or truncated before it ended, or the key of a row with a TOASTed value changed. Then the source was lost. The promotion left the table out.

**Cause.** [The replay](promotion-leaves-out-a-table-in-its-resync.md) knew one shape of the table, and took one channel after the other.

**Fix.** A closed table now stays intact through all that an open one would follow, and through a failure to copy it. At each of its schema changes a copy notes the columns, the values of new ones, and where each channel's changes
have got to. The replay begins at the last `TRUNCATE`, and brings earlier rows and changes to the last shape. The channels of all shards take turns, so a moved row can be handed over.
A table that is resynced because one copy rejected a change is intact on the others.

**Cost.** The changes of a table whose resync keeps failing take room on each copy, up to 4 GB for all such tables together. The stream in `tidemark_data.stage` has a new kind of row.

**Test.** `LastWholeRowsTest.soDoesOneWhoseResyncFailsWhileItIsAlteredOrTruncated`, `aTableInARequestedResyncComesWithAllItsLaterChanges` and `aTableThatFailsForTooLongGivesUpItsChangesAndIsLeftOut`
