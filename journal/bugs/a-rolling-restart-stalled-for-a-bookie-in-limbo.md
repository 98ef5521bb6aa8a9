# A rolling restart stalled for a bookie in limbo

Fixed. Stall.

**Found by.** A fault test of ordinary failures under load.

**How it showed.** The documented rolling restart cost 12 to 17 s of lag, and the status showed no problem.

**Cause.** The next node was stopped before the last one's bookie had caught up, which then needed both its peers.

**Fix.** The status says which node is catching up, and which is safe to stop. A bookie whose disk is [known to be current](../two-of-three.md) needs only one peer.

**Test.** The variants `nodes-rolling` and `restart-beside-dead`.
