# A new `include` or `exclude` took effect table by table

Fixed. Wrong answer.

**Found by.** The fuzzer, with seed 5300006.

**How it showed.** [The fuzzer](../experiments/fuzz-findings/README.md) read a parent without the children that were leaving, in a snapshot that did not yet know a table
that was joining. Where one partition left and another joined, their parent could answer with the rows of neither, which fits neither the old patterns nor the new.

**Cause.** The new selection was committed on the source by itself, and each table followed when somebody next described it. The comparison first unpublished
the leaving tables, which closed them. The resync of such a table then found it no longer selected, and dropped it before the comparison had announced the others.
A joining table that was locked was not announced until the lock had gone.

**Fix.** The transaction that changes the selection also announces the outline of each table that joins or leaves (`SchemaProbe.select`). That locks no table.
Joining tables and their parents refuse from that LSN until they have been loaded. Other descriptions from Tidemark's own connection are passed over if they missed some DDL.
This one never is: it closes a leaving table that is in doubt (`CatalogUpdater.select`). DDL that was judged by the old selection, and commits afterwards, closes its table or the new table's parent.

**Cost.** A table is resynced if a transaction that alters it is open while the selection changes. So is [one that such a transaction creates](table-made-during-a-change-of-selection-leaves-late.md).

**Test.** `SelectionChangeTest.allTablesJoinAndLeaveAtOneLsn`, and for the races `CatalogUpdaterTest.aNewSelectionThatMissedADropStillAddsAndRemovesAtOnce` and the two after it.
