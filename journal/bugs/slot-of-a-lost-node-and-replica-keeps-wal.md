# The slot of a node and a replica that were both lost keeps the source's WAL

Open. Harm to the source.

**Found by.** The promise check at format 6.

**How it showed.** The machine with `run` and the replica came back empty. Tidemark [started afresh](replica-and-node-that-returned-empty-waited-for-an-operator.md),
and warned of the old slot, which stayed.

**Cause.** All that knew the old replicator's id is gone. The source has only the replica's address, and two replicas can have one, such as `localhost`.

**What was tried.** Nothing was built. Neither the replica's address nor the one that the source sees proves that the slot is ours: both repeat behind NAT. To drop
the slot of another replica that is down for a moment would cost that one a full resync, and to advance the slot costs the same. No record that is made beforehand helps:
a machine that returns empty has lost all that it could prove itself with, and so looks just like a second one.

**How to avoid it.** Run the `tidemark destroy` command that the warning gives. Set `max_slot_wal_keep_size` on the source.

**Test.** `slot_of_a_lost_node_and_replica_stays` in [it/known-issues](../../it/known-issues), expected to fail.
