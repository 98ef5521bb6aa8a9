# A cluster of one node stops when a second is added to its file

Open. Stop.

**How it showed.** The first node was restarted with the new file. Its bookie never started: "Cookie … is not matching with …". Nothing is lost.

**Cause.** The bookie of a single node is identified by the node's name, since the ports of `tidemark run` change. In a cluster it is identified by its address,
so that no client has to look it up. Its cookie and its ledgers still have the old identity.

**What was tried.** Two ways were worked through, and neither was built. Using the address for every node of a cluster file would stop a single node whose port
is changed, which works today. Using the name everywhere needs BookKeeper's resolver, which cannot be replaced, and does not find a bookie that is not
registered.

**How to avoid it.** Stop the node, and remove its data directory before starting it with the new file. The queues are rebuilt from the source, and the replica
is kept.

**Test.** `cluster_of_one_node_gets_a_second` in `it/known-issues`.
