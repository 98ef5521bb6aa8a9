# A cluster of one node stopped when a second was added to its file

Fixed. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The first node was restarted with the new file. Its bookie never started: "Cookie … is not matching with …". Nothing was lost.

**Cause.** The bookie of a single node is identified by the node's name, since the ports of `tidemark run` change. In a cluster it is identified by
its address. Its cookie and its ledgers still had the old identity.

**Fix.** Before it starts, such a bookie renames itself in its ledgers' metadata and in its cookies (`BookieRename`). A cluster that shrinks to one
node does the reverse. Any other mismatch is refused as before.

**Cost.** None.

**Test.** `QueueWriterTest.theQueuesOfASingleNodeOutliveItsGrowthAndShrinking`
