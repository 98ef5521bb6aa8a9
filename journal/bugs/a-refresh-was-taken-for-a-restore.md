# A user's `REFRESH MATERIALIZED VIEW` was taken for a restore

Fixed. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** After `REFRESH ... WITH NO DATA` of all materialized views of a copy, Tidemark waited for ever for its restore to finish. `REFRESH
... CONCURRENTLY` of them failed.

**Cause.** Any unpopulated `restore_has_finished` counted as a restore, and it had no unique index.

**Fix.** It counts only while it has the file that it was created with, which any refresh replaces. It has the index.

**Cost.** None.

**Test.** `RestoredDatabaseTest.aUsersRefreshOfAllMaterializedViewsIsNoRestore`
