# `verify` found no difference while a row lay on the wrong shard

Fixed. Wrong answer.

**Found by.** Known at format 6. The review of the code at that format found it too.

**How it showed.** With a row moved to another shard by hand, a look-up by its key found nothing, and `verify` said "No
difference".

**Cause.** The sums of the shards were added up before they were compared, and the head's views were only scanned.

**Fix.** Every copy of a shard, spare ones too, counts its rows whose key belongs elsewhere (`ShardCondition`). The condition uses
the server's own hash functions, and not capture's.

**Cost.** One more scan of each table on each copy of a sharded site.

**Test.** `VerifyTest.aRowOnTheWrongShardIsFound`
