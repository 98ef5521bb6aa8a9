# A streamed transaction that is not doubted can lose rows

Open. Lost data.

**Found by.** An independent test of [the fix for such transactions](a-streamed-transaction-lost-rows-after-rolled-back-ddl.md), which had this remainder by reading.

**How it shows.** Under logical decoding, a transaction tries DDL on a table in a savepoint and fails, writes to a large object, and inserts into that table. While it is being streamed it drops the table in another savepoint, rolls that back, and commits.
The replica lacks that table's rows, and says nothing. It needs [the second decoding](a-revert-spliced-the-logical-stream.md) to be left out: in a backlog, with `track_commit_timestamp`, or [while the slot keeps over 64 MB](the-second-decoding-reread-every-open-batch.md).
It showed on PostgreSQL 15 and 16.14, and in none of five runs on 16.16.

**Cause.** The walsender misreads the catalogs, and neither savepoint shows in the stream. `lo_put` advances the command id without an invalidation, so the commit record looks plain, and `StreamDoubts` sees no reason to decode it again.

**What was tried.** Nothing was built, for lack of time. Doubting every streamed commit would end it. Each transaction of over 4 MB would then be decoded twice, with all the WAL that the slot keeps, while later commits wait: 51 s for 5 million rows.

**How to avoid it.** Allow the physical decoder. `tidemark verify` finds the table, and `tidemark resync` mends it.

**Test.** `undoubted_transaction_loses_rows` in [it/known-issues](../../it/known-issues), expected to fail.
