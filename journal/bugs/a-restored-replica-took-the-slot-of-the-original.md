# A second Tidemark on a restored replica took or dropped the slot of the original

Fixed. Stop.

**Found by.** A tester of the operator's tools.

**How it showed.** On a restored backup of the replica, `check` found all in order and `run` advised `resync --all`. That dropped the slot while the first Tidemark was reading it.

**Cause.** Both have one replicator id. A resync, and new queues for a whole replica, took the slot's reader for a leftover of their own.

**Fix.** `ClonedReplicaCheck` refuses while the slot is being read and was made for an address that the configuration lacks. A node asks before it makes queues. `check` and `resync --all` ask unless a gate feeds the first copy. [Some clones still pass](a-clone-with-its-data-directory-passes-for-the-original.md).

**Cost.** If the replica has moved and the queues are lost with their machine, the start waits for `wal_sender_timeout`. One more login on the source before new queues.

**Test.** `RestoredBackupsTest.aTidemarkOnARestoredReplicaLeavesTheSlotOfTheOriginal`.
