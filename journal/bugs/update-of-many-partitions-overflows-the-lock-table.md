# One update of thousands of partitions overflows the replica's lock table

Open. Stop.

**How it showed.** An `UPDATE` of 2,200 partitions with five indexes each fails with "out of shared memory" for ever.

**Cause.** A batch takes a whole part, and one that fails is never split.

**What was tried.** Nothing yet. The plan: limit a batch's tables, and halve it after each failure.

**How to avoid it.** Raise `max_locks_per_transaction` on the replica.

**Test.** `update_of_many_partitions` in [it/known-issues](../../it/known-issues), expected to fail.
