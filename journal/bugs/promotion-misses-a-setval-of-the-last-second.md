# A promotion misses a `setval` of the source's last second

Open. Wrong answer.

**Found by.** Known before this round.

**How it showed.** A sequence is set far ahead, and the source is lost before the next reading. The promoted sequence goes on from below
that value, and in time gives values again that the source gave.

**Cause.** Logical decoding has no changes of sequences, so they are read once a second. The margin covers all that `nextval` can have taken
since, but a `setval` can go anywhere.

**What was tried** ([the patch](../experiments/attempts/promotion-misses-a-setval-of-the-last-second.patch)). The sequence is moved past the values in the columns that name it, where those are quick to search. For other uses the
replica has nothing to go by.

Capture was then made to hold each commit until a copy had stored a reading from after it, with a reading every 10 ms. With the replica up, the promoted sequence was right. With the replica down for 15 s,
the commit never reached the queues, and was lost with the source; today it is kept. That is worse, so it was undone. The reading would have to travel in the queues, ahead of the commit. But what capture
emits must follow from the decoded WAL alone, and a reading that is written to the WAL comes after the commit that it is for. Capture would have to keep every commit back until it has decoded a later reading.

That was not built, because it is not safe. No commit could be queued until all sequences have been read after it, and reading one takes its lock. An open transaction that has altered or dropped any sequence would so stop
all replication, while skipping that sequence would bring the bug back. And every commit that waits is lost with the source, where today it is in the queues: a rare wrong value would be traded for lost transactions in every disaster.

**How to avoid it.** After `--source-lost`, repeat any `setval` of the last seconds.

**Test.** `promotion_misses_a_setval_of_the_last_second` in `it/known-issues`.
