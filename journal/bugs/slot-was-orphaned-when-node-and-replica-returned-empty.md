# The old slot kept all WAL after the node and the replica had returned empty

Fixed. Harm to the source.

**Found by.** The promise check at format 6.

**How it showed.** A machine with `run` and the replica came back empty. Tidemark started afresh with a second slot, and nothing
mentioned the first, which kept the source's WAL for good. The same happened if only the replica was lost, during the first
initial sync.

**Cause.** A start without a record on the replica took a new id, and did not look at the source.

**Fix.** ZooKeeper remembers the id of a sync that has begun, so the next attempt removes its slot. Before Tidemark takes a new
id, it looks for an installation that was made for the same replica and that nothing reads. If there is one it waits, and the log
and the status name the slot and the `destroy` command. It does not drop that slot itself, since two replicas can have one
address.

**Cost.** A start with both lost needed an operator; [now it goes on and warns](replica-and-node-that-returned-empty-waited-for-an-operator.md). A new znode, `/initial-sync`.

**Test.** `FreshStartTest.aSlotThatWasLeftForThisReplicaIsNamedUntilItIsGone`, `aReplicaThatIsLostInItsFirstSyncLeavesNoSlotBehind`
