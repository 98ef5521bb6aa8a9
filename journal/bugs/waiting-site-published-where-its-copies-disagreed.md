# A waiting site published an LSN at which its copies disagreed

Fixed. Wrong answer.

**Found by.** The simulation.

**How it showed.** In the simulation (`RESTORES:9002`): the head of a site that waits answered at an LSN with closed tables, and under
names that the source no longer had.

**Cause.** After a resync was lost with the queues, the old copies kept its table closed, while a copy from the source had it open.
`SiteState.publishable` went back to the last whole LSN by the one, and took the catalog there from the other.

**Fix.** It goes back until the catalog at that very LSN has no closed table.

**Cost.** None.

**Test.** `SiteStateTest.aSiteThatWaitsDoesNotPublishWhereOnlyOneCopyHadAllTablesOpen`.
