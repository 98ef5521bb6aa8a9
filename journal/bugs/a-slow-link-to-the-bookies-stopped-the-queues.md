# A slow link to the bookies stopped the queues for good

Fixed. Stop.

**Found by.** A tester of the core.

**How it showed.** With 30 Mbit/s to three healthy bookies, a batch of 60 MB stopped at 15 MB, after 466 MB had been sent. A dip of 20 s on a faster link did the same, and it
stayed so when the link was back. So did a machine that was short of processor time. The status said "the channel's queue has acknowledged no frame".

**Cause.** Capture has up to 40 MB in flight to each bookie, and a write times out after 5 s. It still takes its turn on the link. Its ledger fails, and the whole window
is sent again behind it, and so is late too. A bookie that had timed out got one write at a time, but everything at once after its first answer.

**Fix.** After a timeout a bookie gets a window of 256 kB, which grows while it answers within 2 s (`WriteScheduler`). The other writes are held, and time out only if the bookie
acknowledges nothing for 5 s. Those of a ledger that its writer has left are dropped. There is no window until a write has timed out.

**Cost.** What was sent before the first timeout still crosses the link in vain: the batch above takes 89 s and 315 MB, where three copies are 48 s and 180 MB. The window grows with
light traffic too, so a later burst can cost that again. The link must carry one frame, of up to 1 MB, to all bookies in 5 s. The writes of a ledger's recovery have no window.

**Test.** `WriteSchedulerTest.afterATimeoutABacklogGetsThroughASlowLinkWithoutAnother` and `....theHeldWritesOfAnAbandonedLedger...`.
