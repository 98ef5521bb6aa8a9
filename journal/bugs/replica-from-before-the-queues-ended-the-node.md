# A replica with a disk from before the queues were rebuilt ended the node at every start

Fixed. Stop.

**Found by.** The promise check at format 6.

**How it showed.** The data directory had been lost and rebuilt. Later the only replica returned with an older image, and the node
ended with code 2: "taken over by another Tidemark".

**Cause.** `Replica.open` took any other queues for another replicator.

**Fix.** If the replicator's id is ours, and no other gate is publishing there, the replica counts as not built. It is rebuilt
from the source, as a second copy would be.

**Cost.** None.

**Test.** `NewQueuesTest.aReplicaFromBeforeTheQueuesWereMadeIsBuiltAgain`.
