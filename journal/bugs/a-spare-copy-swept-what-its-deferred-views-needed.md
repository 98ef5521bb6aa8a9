# A spare copy swept what its deferred views needed

Fixed. Stop.

**Found by.** [The promise check](../promise-checks.md#a-spare-copy-that-stalled). `OwnUpkeepTest.aSweepKeepsWhatDeferredViewsNeed` gives the same message without the fix.

**How it showed.** A spare copy logged "channel 0 cannot go on: No value present", stood still, and was rebuilt from its peer a minute later.

**Cause.** While a table is closed, a copy of a site that waits defers its views. The collector sweeps up to the lower of the site's LSN and the copy's, and the site's normally stays before the closure.
But a spare can be amid such a stretch after the site has passed it on the other copy. If one of the catalogs in that stretch was stored whole, as every hundredth is, the sweep deleted all before it,
with the one that the views were made for.

**Fix.** A sweep stops before the first change that the views do not show. It costs one look-up in each pass. A channel that fails with an unexpected exception now logs its stack.
