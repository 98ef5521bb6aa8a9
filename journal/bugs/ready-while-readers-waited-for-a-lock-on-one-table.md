# A site was ready while its readers waited for a lock on one table

Fixed. Status.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A session held an exclusive lock on one table's view, or on its storage on a shard. That table's readers hung, and `/readyz` gave 200.

**Cause.** The gate's own query as a reader touches no table.

**Fix.** Every 2 s the gate asks the open server, and the shards through it, whether a reader has waited for a second for one of Tidemark's relations. That counts as a query that fails,
and the status names the relation. A missing grant does not count: 42501 is the right answer to that reader.

**Cost.** Each of those servers reads `pg_locks` every 2 s. The layout has changed.

**Test.** `ObservedHealthTest.readersWhoWaitForALockOnOneTableAreNoticed`
