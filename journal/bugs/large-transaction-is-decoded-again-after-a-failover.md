# Capture that is lost in a large transaction decodes it again, and later commits wait

Open. Stall.

**Found by.** Known at format 6.

**How it showed.** With the physical decoder, half way through five million rows, the replica [stood still for 5 s](../batch-limits.md#a-new-capture), and followed again after 11. With a walsender, 7 s and more were seen. A frozen primary that is listed first in the source's URI cost 51 s.

**Cause.** What a walsender has decoded of an open transaction ends with its process. The next one starts at the slot's `restart_lsn`, before that
transaction, and sends later commits only after it has read that WAL again. Staged chunks are discarded with their attempt.

**What was tried.** The rows that the replica has written early [are kept](../early-writes.md). Keeping the chunks would save queueing them again, but not the source's decoding, and `pgoutput` cannot be
asked to skip a transaction's beginning. Only a second walsender that always decodes for the spare capture would avoid it, at twice the cost to the
source. The new walsender is at least [no longer given up](many-savepoints-make-capture-start-over.md) while it rereads.
The physical decoder queues it again too, at about 2 million rows a second. Either decoder now does so [once, and not twice](../rows-in-runs.md#a-new-capture-amid-a-large-transaction).
Leaving out the rows that are queued would save [about a third of the standstill](../batch-limits.md#where-the-seconds-go), and needs a new frame format.

**How to avoid it.** Commit large jobs in pieces.

**Test.** `large_transaction_is_decoded_again_after_a_failover` in [it/known-issues](../../it/known-issues), expected to fail.
