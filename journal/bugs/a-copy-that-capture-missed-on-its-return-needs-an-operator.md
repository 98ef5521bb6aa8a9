# A copy that capture missed on its return needs an operator, if it must be rebuilt before it has caught up

Open. Stop.

**Found by.** A review of [the receipts](../receipts.md).

**How it shows.** A copy returns unseen by capture, and publishes a part of its backlog. Then it has to be rebuilt, as when it falls behind `queue.cap`. It is left as it is: *may hold WAL that the source has lost*. Nothing was restored.

**Cause.** Its receipt ends where it went away, and capture remembers only the last 131,072 commits that it has read itself. Nothing vouches for a position in between.

**What is covered.** Workers that connect to a copy with a receipt wait up to 5 s for capture to see it (`ReceiptCheck.awaitReturn`). That leaves a capture that takes longer or has no source, and workers whose sessions have outlasted the outage.
A copy that catches up needs nobody, and neither does one that has applied nothing since it went away.

**What it would take.** The workers know that the copy's cursors fit the queues, and could tell capture.

**How to avoid it.** Give the copy an empty database.

**Test.** `copy_that_capture_missed_on_its_return_needs_an_operator` in [it/known-issues](../../it/known-issues), expected to fail. It plants that position on the copy. `RestoredMainSiteTest.aSecondSiteThatReturnsWaitsForCaptureButNotForTheSource` has the wait.
