# A view that was kept across a change of type dropped trailing spaces

Fixed. Wrong answer.

**Found by.** The fuzzer, with seed 71.

**How it showed.** The fuzzer's seed 71, with two shards: after `varchar(8)` became `bpchar`, a read at the LSN before gave `'537'` for `'537  '`.

**Cause.** A view that outlives a change of type, on a shard or at a site that waits, casts the column back. From `bpchar` that trims the value.
Between `timestamp` and `timestamptz` it would depend on the reader's `TimeZone`.

**Fix.** `retype()` makes such a view again only if each column keeps its type, whatever its length or precision, or goes between `text` and `varchar`.

**Cost.** After the other changes the table raises 40001 until their commit is published.

**Test.** `StalledShardTest.readersGoOnGettingTheLastWholeState`.
