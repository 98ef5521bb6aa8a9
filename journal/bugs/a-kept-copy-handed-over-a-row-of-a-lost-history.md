# A kept copy could hand over a row of a lost history

Fixed. Wrong answer.

**Found by.** A tester of the core, by reading.

**How it showed.** An update of a key moved a row with an unchanged large value to another shard. That shard took the value from a copy that was being
[kept after a restore of the source](second-site-is-overwritten-if-the-restore-is-forgotten.md), and stored it for good.
It needs such an update at the same LSN in both histories. The test plants the other history's row; it has not been seen after a real restore.

**Cause.** A moved row is named by its update's LSN, which a restored source gives out again. `MovedRowFetcher` asked any copy of the old key's shard.

**Fix.** It asks only a copy that is attached to the present queues, and for which the admissions vouch (`StoredAdmissions.isOfThePresent`). Any other counts as one that does not answer.

**Cost.** A few queries and one read of ZooKeeper for each session to another shard. A copy that has just been rebuilt is asked up to 2 s later.

**Test.** `RestoredShardedSiteTest.aCopyOfAnotherHistoryHandsNoRowOver`
