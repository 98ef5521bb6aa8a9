# One damaged ZooKeeper log kept the other members waiting

Fixed. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** One member's transaction log failed its checksum. After a restart of all nodes the cluster stood still until an operator emptied that member's directory.

**Cause.** That member could not start, and members that have just started [wait for every vote](../old-disks.md), since their own disks could be old.

**Fix.** A member of a quorum whose log fails its checksum moves its files to `coordination/data/damaged-TIME`, and starts as with an empty disk. No other failure does that, and a server without peers never does.

**Cost.** That counts as one bad disk. The files stay until an operator removes them.

**Test.** `QuorumMemberTest.aMemberWithADamagedLogDoesNotKeepTheOthersWaiting`.
