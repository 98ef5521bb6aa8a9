# A streamed transaction that was not doubted could lose rows

Fixed. Lost data.

**Found by.** An independent test of [the fix for such transactions](a-streamed-transaction-lost-rows-after-rolled-back-ddl.md), which had this remainder by reading.

**How it showed.** Under logical decoding, a transaction tries DDL on a table in a savepoint and fails, writes to a large object, and inserts into that table. While it is being streamed it drops the table in another savepoint, rolls that back, and commits.
The replica lacks that table's rows, and says nothing. It needs [the second decoding](a-revert-spliced-the-logical-stream.md) to be left out: in a backlog, with `track_commit_timestamp`, or [while the slot keeps over 64 MB](the-second-decoding-reread-every-open-batch.md).
It showed on PostgreSQL 15 and 16.14, and in none of five runs on 16.16.

**Cause.** The walsender misreads the catalogs, and neither savepoint shows in the stream. `lo_put` advances the command id without an invalidation, so the commit record looks plain, and `StreamDoubts` sees no reason to decode it again.

**Fix.** [No walsender streams any more](../no-streaming.md). At the commit PostgreSQL has all the command ids. So nothing depends on which transactions look harmless, or on a second decoding, also after "WAL has changed".

**Cost.** Under logical decoding a large transaction is spilled to the source's disk, and later commits wait while it is sent and applied. That page has the figures.

**Test.** `RetriedDdlTest`, in its step `thoughNothingShowsItsDdl`. Without the fix it lost the row on 18 with `track_commit_timestamp`.
