# A rebuild from the source failed if a table was dropped just after its snapshot

Fixed. Stall.

**Found by.** The promise check.

**How it showed.** With `include` or `exclude`, a rebuild ended with a `NullPointerException` and started over. Its copy had been emptied by then. No answer was wrong.

**Cause.** A rebuild goes by the WAL's catalog at the snapshot's LSN, and reads the tables that the snapshot describes. The selection goes by each table's latest name, so the snapshot
left out a table that had been dropped, or renamed out of the selection, before its catalogs were read.

**Fix.** Such a table is closed, as one that is altered while it is being copied (`CopyRebuild.basisAt`). The copy answers from that closing on, which is after the drop.

**Cost.** A table that is back in the selection by then is resynced on every copy.

**Test.** `RebuildTest.aTableIsDroppedJustAfterTheSnapshotWasTaken`
