# `CREATE INDEX CONCURRENTLY` on the source waited for a `verify` that only waited

Fixed. Harm to the source.

**Found by.** The promise check at format 6.

**How it showed.** 28 s was seen.

**Cause.** `verify` kept its snapshot while it waited for the replica.

**Fix.** It gives way [as a sync does](index-build-waits-for-a-hung-sync.md), after ten seconds in which it has read nothing on the source.
Its next pass takes a new snapshot, for the tables that are left. One that no pass has reached is reported as not compared.

**Cost.** That uses up one of its four passes.

**Test.** `SyncInterferenceTest.aVerifyThatWaitsForTheReplicaGivesWayToAnIndexBuildAndStartsAgain`.
