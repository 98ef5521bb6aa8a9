# A head that fell silent in a schema change was not replaced for a minute

Fixed. Stall.

**Found by.** The promise check.

**How it showed.** In the timetable `cluster` of `it/promise-check`, the serving head was cut off for 13 s while the gate was changing its views. The spare head
did not take over. No read was answered for 29 s, and the status blamed a copy.

**Cause.** With a spare head, the gate gives a head 1.5 s to answer. `HeadSession.migrate` raises that to a minute, since a large change takes long.

**Fix.** Where there is a spare, `ServerWatch` pings the head on a second connection, and ends the gate's session after 3 s of silence. That also covers
the head's installation, which had no timeout at all.

**Cost.** Two more connections to the active head, and one to each spare.

**Test.** `OneMachineTest.aHeadThatFreezesInASchemaChangeIsNoticedByItsSilence`
