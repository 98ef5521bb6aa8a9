# A half-cut capture kept its role while the sites waited for a closed table

Fixed. Stall.

**Found by.** The promise check, promise 82.

**How it showed.** A table was closed for a resync just as the link of capture's node was narrowed to 2 Mbit/s. The node lost the roles of gate and apply after 5 s, but kept capture for all 35 s.
The lag reached 36.5 s, where 15 are promised. A capture that is cut off from the source while a table is closed had not been replaced after 100 s, where that [otherwise takes 8 to 11](half-cut-capture-is-replaced-late.md).

**Cause.** `Demoter.lateSites` leaves out a site that waits for a closed table, as one that would wait for any node. But it is capture that opens the table.
With no site late, [the nodes](../slow-machines.md) do not time the source, and no slowness counts.

**Fix.** While a site waits for a table, the nodes time the source and the queues, and that wait counts as lag. So both silence and slowness move the role.
A first fix left slowness out, since a table can stay closed for hours. A resync over a narrow link then took as long as that link needed, beside an idle spare.

**Cost.** In a cluster, each capture node asks the source three times a second for that long. A resync that fills its node's link can move capture, and then begins again: once for each node at most.

**Test.** `HalfCutLinksTest.aCaptureThatCannotReachTheSourceGivesWayWhileTheSiteWaitsForATable`, with a cut and with a narrow link
