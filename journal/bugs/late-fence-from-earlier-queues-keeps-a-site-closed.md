# A late fence from the earlier queues keeps a site closed

Open. Stop.

**How it showed.** By reading: a gate of the earlier queues fences a copy, or activates a head, just after new queues have reset the epochs. Half the time the new epochs never
exceed that one. The case writes such a fence by hand. `promote` can likewise prefer a spare head that missed the reset.

**Cause.** Since [a fix](replaced-head-answered-again-with-new-queues.md), an epoch begins with bits of the queues' random id. Neither statement tests that id, and the simulation's ids only rise.

**What was tried.** Nothing yet. That fix stays, since its bug gave wrong answers. The plan: test the queues' id in both statements.

**How to avoid it.** Stop every node before you remove the data directories. If it has happened, do that again.

**Test.** `late_fence_from_earlier_queues_keeps_a_site_closed` in [it/known-issues](../../it/known-issues), expected to fail.
