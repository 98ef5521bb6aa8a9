# `CREATE INDEX CONCURRENTLY` on the source waited for a sync that hung

Fixed. Harm to the source.

**Found by.** Known at format 6.

**How it showed.** It never ended while the replica hung in an initial sync or a rebuild.

**Cause.** The snapshot's watchdog was fed whether or not rows moved.

**Fix.** The snapshot is given up once a statement waits for it, and for ten seconds no row has come and no reader has been at work on the source.
The sync then resumes with the pieces that it has finished. The statement [still waits](index-build-waits-for-a-sync-that-is-reading.md) for a sync that is reading.

**Cost.** Such a statement also restarts a sync that spends over ten seconds in one statement on the replica. That sync ends only once the index builds leave it that long.

**Test.** `SyncInterferenceTest.aSyncThatTheReplicaHoldsUpGivesWayToAnIndexBuild`.
