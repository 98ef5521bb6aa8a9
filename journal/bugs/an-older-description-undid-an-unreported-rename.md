# An older description gave a table its former name back after an unreported rename

Fixed. Wrong answer.

**Found by.** A tester of the fix for [a name that was denied between two looks](a-name-was-denied-between-two-looks.md).

**How it showed.** The comparison of the catalogs described a table, a transaction renamed it with no trigger firing, and a look at the catalogs gave it the new name. The older description then took
that name away again. Until the next look, the replica said that no table had it.

**Cause.** A description is ignored if its snapshot missed the table's last change. The transaction of an unreported rename is unknown, and nothing was noted in its place.

**Fix.** The look's own transaction is noted (`CatalogUpdater.move`), as it already was for a table that a look adds.

**Cost.** None. A reported change that missed that transaction closes the table, which the rename has done already.

**Test.** `CatalogUpdaterTest.anOlderDescriptionDoesNotUndoAnUnreportedRename`
