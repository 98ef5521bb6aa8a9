# After a lost source, a promotion left out a table whose resync had been requested

Fixed. Lost data.

**Found by.** Known at format 6. The promise check at that format found it too.

**How it showed.** Every pass of `it/promise-check` that ends with `--source-lost` has one table in the middle of a resync. The promoted database lacked it.
Its changes between its closing and the final LSN were lost, although the consistent LSN had passed them.

**Cause.** Workers dropped a closed table's changes, or kept them only for the resync's own snapshot. Its [last whole rows](a-resync-discarded-published-rows.md) could not be brought forward.

**Fix.** A table that `resync` closes is *intact* in the catalog, until anything happens to it that the channels do not carry: a schema change, a `TRUNCATE`, a row that capture
drops. Meanwhile each copy stages all its changes, behind a row that shows the stream to be complete. A promotion puts the last whole rows in the place of the resync's, applies those
changes up to the final LSN on all shards or on none, and converts the table like any other. [Other closed tables](promotion-leaves-out-a-table-that-the-wal-cannot-restore.md) are still left out.

**Cost.** Until the table opens, its changes take room on each copy, twice while they are also deferred. A promotion copies the table once, before any table opens. The catalog's format has a new field.

**Test.** `LastWholeRowsTest.aTableInARequestedResyncComesWithAllItsLaterChanges`, `CatalogUpdaterTest.aTableStaysIntactAsLongAsItsChangesCanBeFollowed`
