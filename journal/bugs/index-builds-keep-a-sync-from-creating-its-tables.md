# Index builds on the source kept a sync from ever creating its tables

Fixed. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The replica needed over ten seconds to create the tables, and `REINDEX CONCURRENTLY` ran again and again on the source. Each
attempt lost its snapshot, and the next began with the first table.

**Cause.** [A snapshot gives way](index-build-waits-for-a-hung-sync.md) when its sync hangs, and only rows counted as a sign that it does not.

**Fix.** Each transaction that the sync finishes on the replica counts too.

**Cost.** An index build waits while the tables are being created, as it does while rows are read.

**Test.** `SyncInterferenceTest.aSyncThatIsSlowToCreateItsTablesEndsAmidIndexBuilds`.
