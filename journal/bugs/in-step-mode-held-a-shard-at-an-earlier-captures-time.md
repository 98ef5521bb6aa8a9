# After new queues, in-step mode held a shard at an earlier capture's time for ever

Fixed. Stop.

**Found by.** The simulation, at seed 41394 of `RESTORES`.

**How it showed.** With a skew in time, a shard that had an old disk caught up to just below the site's consistent LSN, and went no further.

**Cause.** A copy counts its skew from the lower of its own time and the site's. The site's was from before the queues were lost, and lower than that of a commit which it covered. It could not move without that copy.

**Fix.** The site counts only if its LSN is behind the copy's (`MaxSkew.limit`).

**Cost.** None: a site that has reached the copy's LSN has no shard for it to wait for.

**Test.** `MaxSkewTest.onlyASiteThatIsBehindACopyHoldsItBack`, and that seed in `SimulationTest`.
