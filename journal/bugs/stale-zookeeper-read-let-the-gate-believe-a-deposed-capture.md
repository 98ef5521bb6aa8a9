# A stale ZooKeeper read could let the gate believe a deposed capture

Fixed. Wrong answer.

**Found by.** Known at format 6. The review of the code at that format found it too.

**How it showed.** Found by reading. A ZooKeeper leader that wakes from a pause answers `sync` by itself. A gate could then read
an old epoch of capture, and open a restored server too low; a rebuild could read an old catalog. With such reads planted, one in
eight `RESTORES` runs of the simulation goes back.

**Cause.** `ZooKeeperSession.read` and `children` relied on `sync`. Confirming the term afterwards proves the term, and not the
data.

**Fix.** Both begin with a transaction that only checks a znode, which a quorum has to log. `LeaderRecord.read` stays as it is,
since it ends in a compare-and-set.

**Cost.** One write of a quorum for each read, unless there is only one ZooKeeper server. None is on the path of a row.

**Test.** `PausedNodesTest.noZooKeeperServerAnswersAReadByItself`, and `SabotageTest` with `STALE_ZOOKEEPER_READS`.
