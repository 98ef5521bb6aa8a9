# A bookie never started again once ZooKeeper had lost its data

Fixed. Stop.

**Found by.** A tester of the fix for [a-damaged-zookeeper-log-kept-the-other-members-waiting](a-damaged-zookeeper-log-kept-the-other-members-waiting.md).

**How it showed.** The only coordination node returned empty, and Tidemark made new queues. At the queue node's next start its bookie failed for good with "instanceId null is not matching".
If all three ZooKeeper logs were damaged, all bookies failed so at once. Nothing was lost.

**Cause.** A bookie's cookie names the ZooKeeper that it was first registered with, and BookKeeper refuses any other. It also makes no new id once a running bookie has made `/ledgers` again.
Without that id, no node that started later would have connected to the bookies.

**Fix.** Each bookie makes the id if it is missing, also while it runs (`QueueServer`). At its start it registers its storage with the new ZooKeeper (`BookieAdoption`). It keeps its ledgers, since
some may be of the new queues. The old ones cannot be taken for new ones, whose [ids are random](restored-zookeeper-gives-out-ledger-ids-again.md), and the garbage collector removes them.
So the bookie first waits until capture has set up new queues: before that, ZooKeeper's data may yet be put back, and the source may be lost.

**Cost.** A bookie's start opens one more session in ZooKeeper, and it asks for the id every 2 s. BookKeeper no longer refuses storage of another cluster that has the same path and bookie's id.

**Test.** `QueueWriterTest.aBookieWaitsForTheNewQueues...` and `....aBookieThatRanWhileZooKeeperLostItsData...`.
