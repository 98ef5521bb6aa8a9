# Shards that wait for closed tables stopped for good when a type was replaced

Fixed. Stop.

**Found by.** Running the schema tests with waiting as the default.

**How it showed.** After `ALTER TYPE ... RENAME` or the like, every try at the end of the resync failed with `type "public.mood" does not exist`. Besides, a head refused a table as soon as one shard had made any
schema change to it, for as long as another shard was behind.

**Cause.** When the deferral of its views ended, a shard replaced each old view by one that only refuses. That view was declared with the old columns' types by name, and they had been set aside by then.

**Fix.** The old view stays, and is bounded below the first deferred commit, as on a site that does not wait (`ShardView.endingAt`). The refusing view is gone.

**Test.** `SchemaChangeTest`, `ViewsTest` and `OwnTypesTest` on shards, and `StalledShardTest.readersGoOnGettingTheLastWholeState`, which all run on waiting sites now.
