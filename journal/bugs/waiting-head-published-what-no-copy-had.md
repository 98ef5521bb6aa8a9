# The head of a waiting site could publish an LSN that no copy had

Fixed. Lost data.

**Found by.** A developer, while fixing [waiting-site-is-filled-anew-without-a-whole-state](waiting-site-is-filled-anew-without-a-whole-state.md).

**How it showed.** In one run of that fix's test with shards, the promotion did not go back to the former state, and left the closed table out. The run kept no record of the head's LSN.
Reading then found this way to that outcome, which a unit test confirms.

**Cause.** Until a copy reports its catalog, the gate uses the one that the queues began with. If a table is closed there, the last whole LSN came out as the one just before the closing, even if nothing was known to be applied.
A head that was ready before the copies published it. No read could be answered there, and a promotion goes below no LSN that a head has published.

**Fix.** `SiteState.publishable` gives no LSN above what has been applied.

**Cost.** None.

**Test.** `SiteStateTest.aSiteThatWaitsPublishesNoMoreThanItHasApplied`.
