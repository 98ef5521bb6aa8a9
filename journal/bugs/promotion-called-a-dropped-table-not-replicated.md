# After a lost source, the report called a dropped table "not replicated"

Fixed. Status.

**Found by.** The promise check.

**How it showed.** A table was dropped just before the source was lost. The report listed it as left out, though no row was missing.

**Cause.** Whatever the reading had and the catalog lacked was taken for an excluded table.

**Fix.** A reading notes which tables are published. If it has missed a drop, such a table is named in a note as dropped, and is not listed. Of any other the list then says that it may have been dropped.

**Cost.** A new list in the stored definitions. After such a drop, a table that only another Tidemark replicates is in that note too, and not in the list.

**Test.** `LastRevokeTest.aDroppedTableIsNotSaidToBeUnreplicated`
