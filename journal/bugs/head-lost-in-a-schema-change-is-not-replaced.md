# A head that falls silent in a schema change is not replaced for a minute

Open. Stall.

**How it showed.** In the timetable `cluster` of `it/promise-check`, the serving head was cut off for 13 s while the gate was changing its views. The spare head
did not take over. No read was answered for 29 s, and the status blamed a copy.

**Cause.** With a spare head, the gate gives a head 1.5 s to answer. `HeadSession.migrate` raises that to a minute, since a large change takes long.

**What was tried.** Nothing yet. The plan: ping the head on a second connection during a schema change, and close the first if that fails.

**How to avoid it.** Have the silent head's connections reset, or wait for the minute to end.

**Test.** `head_that_freezes_in_a_schema_change_is_not_replaced` in [it/known-issues](../../it/known-issues), expected to fail.
