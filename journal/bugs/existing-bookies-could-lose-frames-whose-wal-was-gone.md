# With `[existing]` servers, a lost frame could not be read from the source again

Fixed. Lost data.

**Found by.** Known at format 6.

**How it showed.** Known from the design. Servers that Tidemark does not run lack its patches, so one old or full disk can lose
acknowledged frames. The source had by then recycled their WAL.

**Cause.** Any replication factor above 1 let the source recycle WAL at the gate.

**Fix.** With `[existing]`, the slot is confirmed only as far as every copy has durably applied, as with a factor of 1
(`Config.areFramesRedundant`). New queues can then always be made from the source.

**Cost.** With `[existing]`, the source keeps its WAL while a site is stalled or paused, and a resync ends only when every site
has the rows.

**Test.** `ExistingServersTest.theSourceKeepsItsWalUntilTheReplicaHasIt`.
