# The status did not name a reader that held up a schema change on a head

Fixed. Status.

**Found by.** The promise check.

**How it showed.** In the timetable `one-machine` of `it/promise-check`, the consistent LSN twice stood still for 10 s, until readers on the head were
terminated. All that time the status named a healthy copy: "committing the consistent LSN is slow".

**Cause.** Only apply nodes looked for the holders of locks.

**Fix.** While a site is late, `ReaderProbe` looks who blocks the gate's session on the head, and the status gives their pids.

**Cost.** None.

**Test.** `ObservedHealthTest.aHeadThatHoldsItsSiteUpIsNamed`
