# A replaced head answered again with new queues

Fixed. Wrong answer.

**Found by.** The simulation.

**How it showed.** In the simulation (`RESTORES:3478`, `15844`): the queues were lost while a head that had been replaced still had its
lease. It answered again, below what readers had seen on the other.

**Cause.** New queues set the shards' fence and the heads' epochs to 0, which are equal. They then gave out the same epochs as before.

**Fix.** A head loses its lease when it meets new queues, and an epoch includes 30 bits of the queues' random id (`HeadEpoch`).

**Cost.** None. Epochs are now large numbers.

**Test.** `NewQueuesTest.noEpochOfEarlierQueuesIsLetInAgain`.
