# A planned promotion gave up on nodes that were still starting

Fixed. Stop.

**Found by.** A tester of the fixes of format 7.

**How it showed.** The gate answered after 25 s, and capture would have after 50. At 40 s the command failed with "the replica is stalled". Nothing was changed.

**Cause.** [The fix for `--source-lost`](promotion-gave-up-on-nodes-that-were-starting.md) did not reach the planned drain, which counted only the replica's progress.

**Fix.** Its first wait uses the same `StartWatch`. The source still takes writes then.

**Cost.** A planned promotion of a stalled replica fails somewhat later. One step that takes over 40 s still makes it fail.

**Test.** `BeforeTheDrainTest.aPlannedOneCountsItsTimeFromTheLastStepOfAStart`
