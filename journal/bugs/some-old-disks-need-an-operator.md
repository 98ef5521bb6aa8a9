# Two kinds of old disk keep the replica closed until an operator acts

Open. Stop.

**Found by.** The promise check.

**How it showed.** No read was wrong, and nothing was lost.

1. The data directory and the replica returned to one backup, while the source had gone on. Readers were refused, and the status said that the source had released WAL which neither had.
2. Both had returned empty, so that [Tidemark started afresh](slot-of-a-lost-node-and-replica-keeps-wal.md). Later the replica returned to a backup from before that, and `run` exited at every start.

**Cause.** The first looks like a slot that someone else has advanced, which `OldQueuesCheck` leaves to an operator. In the second the backup has the former replicator id, and so looks like another Tidemark's replica.

**What was tried.** Nothing was built. Both refusals protect rows, and to lift them takes a proof that Tidemark itself moved the slot, or that both ids are one replica's.

**How to avoid it.** Remove the data directory. In the second case also run `resync --all`, and then the command in the status's warning, which removes the other id's slot.

**Test.** `old_node_and_old_replica_need_an_operator` and `replica_from_before_a_fresh_start_needs_an_operator` in [it/known-issues](../../it/known-issues), expected to fail.
