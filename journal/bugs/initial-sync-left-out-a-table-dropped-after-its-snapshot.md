# An initial sync left out a table that was dropped just after its snapshot

Fixed. Wrong answer.

**Found by.** A developer, while fixing [rebuild-failed-on-a-table-dropped-after-its-snapshot](rebuild-failed-on-a-table-dropped-after-its-snapshot.md).

**How it showed.** With `include` or `exclude`, the replica's first catalog lacked such a table. So until the drop arrived, it did not exist at an LSN at which the source had it.

**Cause.** The selection goes by each table's latest name, and a dropped table has none.

**Fix.** A table without a latest name goes by the one in the snapshot (`is-selected.sql`). It is then closed, as it is without a selection.
One that is renamed out of the selection in that moment [goes by that name too](column-was-denied-before-its-drop-was-published.md).

**Cost.** None.

**Test.** `RebuildTest.anInitialSyncKnowsATableThatIsDroppedJustAfterItsSnapshot`. It looks at the first catalog, and not at a reader in that moment.
