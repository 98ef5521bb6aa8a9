# A resumed head vouched for no copy

Fixed. Stall.

**Found by.** The simulation, after a change of timing.

**How it showed.** A site had one head and apply nodes of its own. A copy restarted without a gate, a new gate resumed the head, and a channel stalled. When the head then restarted, it stayed closed until the stall ended.

**Cause.** Apply nodes may publish on such a head, so the gate's own record bounded nothing, and the copy was not marked as current.

**Fix.** A lease that the head takes shows that no apply node has reopened it until then (`SiteState.headServedAfter`).

**Test.** `AnswersAfterRestart`, in the seed `CLUSTER:13` of that time. It has no staged test.
