# A table that is made while it is being excluded reaches the replica for a moment

Fixed. Security.

**Found by.** A developer, while fixing [a new selection that took effect table by table](a-new-selection-took-effect-table-by-table.md).

**How it showed.** A transaction creates a table, `exclude` is changed to cover it, and the transaction commits. The replica has the table and its rows, also through its parent, until the next comparison
of the catalogs, within a second or so. The rows are the source's. A table that joins in this way is not affected: capture's look at the catalogs closes it, and its parent, before that commit.

**Cause.** The trigger judges the table by the selection that is in force at its `CREATE`, and the transaction that changes the selection cannot see the table.

**Fix.** The catalog remembers the last transactions that changed the selection. A new table whose description missed one of them is closed, and its parents with it, so none of its rows is applied.
So is a table whose change committed first, but was missed by the selection's snapshot (`CatalogUpdater`). The resync opens it if it is still selected, and drops it if not.

**Cost.** A table that is created while the selection changes is resynced. Until an excluded one is dropped, the replica has its name and columns, and raises 40001. The stored catalog has a new field.

**Test.** `CatalogUpdaterTest.aNewTableThatWasJudgedByTheOldSelectionIsClosed` and `aNewSelectionClosesANewTableThatItMissed`, `SelectionChangeTest.aTableThatIsMadeWhileItIsExcludedShowsNoRow`
