# A replica and a node that both returned empty waited for an operator

Fixed. Stop.

**Found by.** The promise check.

**How it showed.** In the promise check, the machine with `run` and the replica came back empty. Tidemark named the old slot, and did nothing until someone ran `destroy`.

**Cause.** [An earlier fix](slot-was-orphaned-when-node-and-replica-returned-empty.md) made it wait, so that the slot would not be overlooked. The slot kept its WAL all the same.

**Fix.** It fills the replica with a new slot. The gate looks for such slots every minute, and has a warning in the log and the status for as long as one is there.

**Cost.** Two slots, [until the old one is destroyed](slot-of-a-lost-node-and-replica-keeps-wal.md).

**Test.** `FreshStartTest.aSlotThatWasLeftForThisReplicaIsNamedUntilItIsGone`.
