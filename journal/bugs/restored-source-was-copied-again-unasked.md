# A restored source was copied again unasked

Fixed. Lost data.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The source and the first replica were both restored, and the data directory was lost. Tidemark
[asked for a full resync by itself](old-replica-and-empty-node-needed-an-operator.md), which also rebuilds the second site. That had the
only trace of the source's lost commits.

**Cause.** Only the end of the source's WAL was compared with the copies.

**Fix.** `ClusterBootstrap.adopt` first makes capture's check that the WAL continues what every copy has. If it fails, the status says
why, and `resync --all` is left to the operator.

**Cost.** The WAL from the slot to the furthest copy is read once more.

**Test.** `NewQueuesTest.aRestoredSourceIsNotCopiedAgainForAReplicaThatIsBehindTheSlot`.
