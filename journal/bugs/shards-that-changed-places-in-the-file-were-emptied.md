# Shards that changed places in the file were emptied

Fixed. Lost data.

**Found by.** A tester of the operator's tools.

**How it showed.** With two shards swapped in the file, `check` found all in order, and both were filled anew. A copy keeps no former state of another shard, so a loss of the source meanwhile would have left nothing to promote.

**Cause.** A copy that holds another shard counted as one that has yet to be built.

**Fix.** `Installation.checkNotAnotherShard` refuses a copy that holds another of the same shards, in `check`, before `resync --all`, and before any sync.

**Cost.** A copy that is moved to another shard needs an empty database.

**Test.** `ChangedSiteTest.shardsThatChangePlacesInTheFileAreNotEmptied`.
