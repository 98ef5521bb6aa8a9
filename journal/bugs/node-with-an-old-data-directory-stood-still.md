# A node with an old data directory stood still until someone removed it

Fixed. Stop.

**Found by.** The promise check at format 6.

**How it showed.** `run` came back with an earlier image of its data directory. It never went on, and the status blamed another
gate, although the source had all that was needed.

**Cause.** The queues and the terms had gone back. Capture saw that, and only gave a hint.

**Fix.** `OldQueuesCheck` discards the set-up if the replica has taken frames that the queues lack, or if both the slot and the
replica are beyond the queues. New queues are then made as after the loss of the directory. A slot that is beyond the replica too
is still left to the operator, since someone else may have moved it.

**Cost.** A second Tidemark with an empty data directory is refused 5 s later than before.

**Test.** `NewQueuesTest.aDataDirectoryFromAnEarlierTimeIsReplaced`.
