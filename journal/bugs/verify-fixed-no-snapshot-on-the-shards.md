# `verify` fixed no snapshot on the shards behind a head

Fixed. Status.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** Shards other than the first had no open transaction of its head session until a table was read from them. By then one could have
collected the rows of that LSN, and would refuse.

**Cause.** It planned a query on the oldest foreign table of each shard, to have an estimate fetched. That table had become the one by which the gate
observes the shard, which fetches none.

**Fix.** It reads those tables.

**Cost.** None.

**Test.** `VerifyAcrossChangesTest`
