# After several outages of ZooKeeper, a node never saw a bookie come back

Fixed. Stop.

**Found by.** The review of the code at format 6.

**How it showed.** Capture said "too few queue nodes are up", with all of them up.

**Cause.** BookKeeper's client abandons a ZooKeeper session at each failed try to reconnect, and all share one watcher. When a stray one expired, the client
closed the live one, whose watch on the bookies was never set again.

**Fix.** `LedgerMetadataZooKeeper` waits for each new session itself. One that does not connect in time is closed, and none of its events is passed on.

**Cost.** None.

**Test.** `LedgerMetadataZooKeeperTest.aTryToReconnectThatFailsLeavesNoSessionBehind`
