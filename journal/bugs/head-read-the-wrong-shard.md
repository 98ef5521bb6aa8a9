# A head read the wrong shard

Fixed. Wrong answer.

**Found by.** The review of the code at format 6.

**How it showed.** Two shards changed places, in the file or by address, or one was restored from the other's backup. The head found no
row for a key, or counted 1,070 of 1,000 accounts.

**Cause.** Only Tidemark's own sessions tested which shard a database holds. The head's login and its guard were the same for all shards.

**Fix.** The markers that a head's connections name (`SchemaMarker`) have a hash of the replicator's id and of the shard in their names. Any
other database refuses the login with 08001, whether or not a gate is running.

**Cost.** The names of the markers on a copy have changed.

**Test.** `ShardGuardTest.aShardAtAnothersAddressRefusesTheHead`
