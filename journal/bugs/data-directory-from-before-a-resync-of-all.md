# A data directory from before the last `resync --all` stopped replication

Fixed. Stop.

**Found by.** A tester of the operator's tools.

**How it showed.** `run`'s directory came back from a backup. The intact replica never moved again, its slot kept all WAL, and the status named no remedy.

**Cause.** The directory named a slot that the resync had dropped. The checks for old queues looked only at a replica with the same slot or queues.

**Fix.** Capture's leader discards its set-up if the first copy has a later slot of the same replicator, and its own slot is gone.
New queues are then made for that copy's slot, as if the directory had been empty. No table is copied again.

**Cost.** None.

**Test.** `NewQueuesTest.aDataDirectoryFromBeforeAResyncOfAllIsReplaced`
