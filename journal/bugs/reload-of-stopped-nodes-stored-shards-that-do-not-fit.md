# `reload --stopped` stored shards with which no node starts

Fixed. Stop.

**Found by.** [Changing sites with mistakes](../changing-sites.md#tried-with-mistakes).

**How it showed.** A site of three shards was added to a plan of two buckets. The command said "Done", and the node then exited at its start.

**Cause.** The plan was read only from ZooKeeper, so the check was skipped while that was stopped.

**Fix.** The command then reads the plan from the first copy that has one.

**Cost.** None.

**Test.** `ReloadTest.aStaleCopyAndShardsThatDoNotFitAreRefused`
