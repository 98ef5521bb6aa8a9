# A virtual column outlived an upgrade of the replica's libraries

Fixed. Wrong answer.

**How it showed.** After a change to what the replica computes a virtual column with, readers got other values than on the source, and the table stayed open.
A multirange of text would have been sorted otherwise.

**Cause.** Only a write of a stored column repeated the proof.

**Fix.** Whenever the gate connects to a copy, and so before it reopens one that has restarted, `RenewedProofs` repeats the proofs of virtual columns and of
multiranges. A table whose proof fails is quarantined. A site that reopens without a gate is checked when the gate is back.

**Cost.** One reading of the catalog for each such connection, and a temporary table for each virtual column.

**Test.** `VirtualColumnsTest.oneThatTheReplicaHasComeToComputeOtherwiseIsClosedBeforeItReopens`. No library was upgraded in a test.
