# The status did not name a ZooKeeper server that was outside the quorum

Fixed. Status.

**Found by.** The promise check at format 6.

**How it showed.** A node whose ZooKeeper server could not join, as with a failing disk, was shown as up and without a problem. The loss of one more
server would have stopped the cluster.

**Cause.** The node's own client simply used the other servers.

**Fix.** After 10 s outside the quorum the node says so through the others (`QuorumMembers`), and the status lists that as its problem.

**Cost.** None.

**Test.** `QuorumMemberTest`
