# A spare copy was rebuilt for a row that a slow copy had yet to hand over

Fixed. Stall.

**Found by.** The simulation, at seed `SPARES:13550`.

**How it showed.** One copy of a shard fetched a moved row just before the copy that had saved it lost its disk. Its peer was too late, and waited for the sender's other copy, which was slow.
The site published past the row, and the gate emptied the waiting copy and built it from its peer. Readers noticed nothing, but the shard had no spare meanwhile.

**Cause.** A wait below [what the site had published some seconds before](copy-that-got-a-late-row-second-was-rebuilt.md) counted as proof that the row is gone.

**Fix.** It is no proof while a copy of another shard is no further, can go on, and waits for no row itself. That holds only for a copy whose peer has what was published, so no reader waits for it.

**Cost.** A spare whose row is really gone is rebuilt only once such a slow copy has passed it, or one of them has been given up.

**Test.** `SiteStateTest.aSpareWaitsForAPublishedRowWhileASlowCopyHasYetToHandItOver`, and `SPARES:13550` in `SimulationTest.aSeedThatLostAnIntactShardKeepsEveryPromise`.
