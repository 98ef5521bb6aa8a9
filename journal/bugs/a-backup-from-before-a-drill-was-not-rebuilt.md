# A replica's backup from before a drill was not rebuilt

Fixed. Stop.

**Found by.** An independent test of the operator's tools.

**How it showed.** After a switchover and back, the replica got last night's backup. The status said that it "may hold WAL that the source has lost", until an operator emptied it.

**Cause.** The source's history cannot judge LSNs from before a switchover. Only a copy from just before the last one was known to be safe.

**Fix.** Any older backup of a database that took part in the last switchover may be rebuilt. That database had already replaced those rows.

**Cost.** None.

**Test.** `RestoredAfterSwitchoverTest.aReplicasBackupFromBeforeADrillIsRebuilt`
