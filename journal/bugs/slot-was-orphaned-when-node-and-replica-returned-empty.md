# The old slot kept all WAL after the node and the replica had returned empty

Fixed. Harm to the source.

**How it showed.** A machine with `run` and the replica came back empty. Tidemark started afresh with a second slot, and nothing
mentioned the first, which kept the source's WAL for good.

**Cause.** A first start took a new id without looking at the source.

**Fix.** Before it takes a new id, it looks for an installation that was made for the same replica and that nothing reads. If
there is one it waits, and the log and the status name the slot and the `destroy` command. It does not drop the slot itself, since
two replicas can have one address.

**Cost.** Such a start needs an operator, and so does a replica that returns empty during its first initial sync.

**Test.** `FreshStartTest.aSlotThatWasLeftForThisReplicaHasToGoFirst`
