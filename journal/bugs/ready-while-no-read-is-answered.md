# `/readyz` and the status reported health while no read was answered

Fixed. Status.

**Found by.** The review of the code and the promise check at format 6.

**How it showed.** It happened if the head could not connect to a shard, if a shard's only copy had an old disk, or if the replica was frozen and the
source idle.

**Cause.** Health was inferred from the gate's own sessions not having failed.

**Fix.** `ReaderProbe` asks the open server what a reader would, every 0.4 s. On a head it goes through the readers' own foreign servers to every
shard, tests the conditions of the shard's guard, and renews one of those connections every 2 s. A site is `readable` only once that has been
answered, and not after 2 s of errors or silence. The error is the reason in the status.

**Cost.** One more session on the replica or the active head, and one on each copy that the head reads. A site is ready a moment after it opens, and
after a change of gate. Copies have a new view, heads a foreign table for each shard, and `posted_status` a column.

**Test.** `ObservedHealthTest.aShardThatTurnsTheHeadAwayIsNotReady`, `aReplicaWhoseReadersHangIsNotReady`, `ReaderAnswersTest`
