# Tidemark's own index build closed a table, in place of losing its index

Fixed. Stall.

**Found by.** `QuarantineTest.onShards`, now and then, in CI.

**How it showed.** A row on which an index's expression fails closed its table, and the site waited for a resync. The manual says that the replica does without the index.

**Cause.** The worker locks the table to drop such an index, and closed it after any wait of a second. `CREATE INDEX CONCURRENTLY` in the background holds a lock that is in the way, for as long as any old snapshot lasts. Other workers' batches could do the same on a busy machine.

**Fix.** The build is ended first, as for a schema change. A wait closes the table only if one reader has held it throughout. After any other wait the batch is tried again.

**Cost.** A build on a table that rejects a row starts over.

**Test.** `OwnUpkeepTest.anIndexBuildGivesWayToARowOnWhichItsIndexFails`
