# A head that is cut off from its copy does not move to a peer that is a little behind

Open. Stall.

**How it showed.** No read was answered for 30 s, while the status reported health. The case shows the status; the timetable `head-cut` of
the promise check shows the rest.

**Cause.** The site goes on publishing through the copy that the head cannot reach, so the peer never has what is published.

**What was tried.** Nothing yet. The plan: let the consistent LSN wait while the head's probe of that copy is silent.

**How to avoid it.** Stop the copy that the head cannot reach.

**Test.** `status_is_healthy_while_the_head_cannot_reach_a_shard` in [it/known-issues](../../it/known-issues), expected to fail.
