# A head denied a table that was changed after its shard's old disk was made

Fixed. Wrong answer.

**Found by.** The promise check.

**How it showed.** In the promise check, both copies of a shard returned with old disks. The gate closed the head, but ten seconds later a new gate opened it.
For 77 s, 433 reads then got 42P01, `relation "tidemark_data.shard_…" does not exist`, and not 40001.

**Cause.** A head asks a shard for a view that is named after the table's shape, and its connections require a marker of that schema. A new gate knew the
schema changes only from the copies. So it took the old copy's schema for the published one, and had the head require that copy's marker.
The same could happen with a rebuilt copy whose schema had gone back to that of the initial sync.

**Fix.** The head tells the gate where its own schema began. A copy below that, or below the head's LSN if that is lower, lacks the published views. A rebuilt copy's
views are compared only with a catalog that is no older.

**Cost.** After a change of gate, a head whose schema is ahead of its LSN, or lags, refuses all reads while it reads a copy that is below that LSN, and not only those of that shard.

**Test.** `ShardThatLacksAViewTest.aNewGateKeepsTheHeadOutOfAnOldDisk`, `HeadPublisherTest`
