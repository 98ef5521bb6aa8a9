# The right source was not followed if the queues had been made for a restored one

Fixed. Stop.

**Found by.** An independent test of the core, in its record of a cluster under faults.

**How it showed.** The source returned with an old disk, and the only node with an empty one. When the source had its right disk back, the status said that it
"has released WAL that neither the queues nor the replica have", until the node was restarted.

**Cause.** The new queues began at the restored slot's position. `OldQueuesCheck` compared them with the slot only once, and that answer came from the server that was refused.

**Fix.** It asks until a stream has been admitted.

**Cost.** One more login a second on a source that is not being followed.

**Test.** `SourceRestoreTest.theRightSourceIsFollowedThoughTheQueuesWereMadeForARestoredOne`
