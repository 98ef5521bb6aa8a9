# An old data directory brought an ended pause back

Fixed. Stop.

**Found by.** A tester of the operator's tools.

**How it showed.** The data directory was saved during a pause, and put back after `resume`. The replica stood still until a second `resume`, and the status said "paused" at an LSN below the one that readers saw.

**Cause.** The old queues were replaced, but a pause in ZooKeeper outlasts the queues.

**Fix.** A pause is stored with whether it covers all that was published. If it does, and the first copy is beyond it when new queues are made, it has ended and is removed.
The source's note of a `resume` would not prove that, since a later pause can have the same LSN.

**Cost.** One more field in ZooKeeper. Without that proof the pause stays until `resume`: if the replica has gone back too, or `pause` was given twice, or before capture had reached the source.

**Test.** `NewQueuesTest.anOldDataDirectoryBringsBackNoPauseThatTheReplicaHasPassed`.
