# A rebuild from the source starts over if a transaction outlasts both `queue.cap` and its snapshot

Open. Stop.

**Found by.** Known at format 6.

**How it showed.** The source's snapshot waits twice for the transactions that are open. A transaction begins during the second wait, the queues then reach their cap,
and it is still open when the snapshot is made. The rebuild starts over, and says to raise the cap. It does so too if capture is a whole cap behind the snapshot by then.

**Cause.** Chunks of that transaction may lie in the frames that were let go.

**What was tried.** The rebuild now [moves its start](long-transaction-made-a-rebuild-start-over-at-the-cap.md), which covers the transactions that the snapshot waits for.
For the others, capture would have to send their chunks again. That is not built: a new capture attempt does so, but only for a transaction that is still open
by then, and one that is larger than the cap would fill it again at once. If capture reported which open transactions have chunks, only those would count; that narrows the bug
and does not end it, and a mistake there would lose rows. As it is, no row has been loaded when the rebuild starts over, and the next snapshot waits for that transaction.

**How to avoid it.** Raise `queue.cap`, and end long transactions on the source.

**Test.** `rebuild_starts_over_at_the_cap` in [it/known-issues](../../it/known-issues), expected to fail.
