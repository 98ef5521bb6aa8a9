# An old replica and an empty node together waited for an operator

Fixed. Stop.

**Found by.** Known at format 6. The promise check at that format found it too.

**How it showed.** The replica returned with an old disk, and the node with an empty one. Readers were refused until someone ran
`resync --all`.

**Cause.** `ClusterBootstrap.adopt` refused a replica that was behind the slot, because a clone of another Tidemark's replica
looks the same.

**Fix.** With `queue.copies = 1` it asks for the full resync itself, if nobody reads the slot and the source has on record that
the slot was made for this replica's address. Nothing is discarded unless the source passes the checks of a first start.
Replicated queues keep the refusal: their disks may come back.

**Cost.** None.

**Test.** `NewQueuesTest.aReplicaThatIsBehindTheSlotIsBuiltAgainThoughTheQueuesAreGone`.
