# A reader's grant passed to another table in a full resync

Fixed. Security.

**Found by.** Known at format 6.

**How it showed.** While replication was stopped, the source dropped `rates` and renamed `salaries` to `rates`. After `resync --all`, the
readers of the old `rates` read the salaries. Columns fared the same.

**Cause.** A single server that is filled again reuses each view by its name, with its grants.

**Fix.** Before that, the new catalog is compared with the one that the views were made for. A view whose name now belongs to another table
loses its grants, and so does a column whose name belongs to another column.

**Cost.** A table that was dropped and created again has to be granted again, as when Tidemark follows that change. If the source's tables
all have new OIDs, that holds for all.

**Test.** `ReadersGrantsTest.whenNamesHaveMovedBeforeAllIsResynced`
