# Two of three nodes did not come back from an upgrade

Fixed. Stop.

**Found by.** An independent test of the operator's tools.

**How it showed.** One node was dead. The other two were stopped, and started with the new release. Each waited for more members, "since this node's disk could be old".

**Cause.** The copies vouch for a node's disk. One in format 6 was not asked, and is upgraded only once there is a quorum.

**Fix.** A copy that has the node's count testifies in any format.

**Cost.** None.

**Test.** `UpgradeObstaclesTest.twoOfThreeNodesUpgradeBesideADeadOne`
