# `destroy` leaves schema `tidemark` on a source that a switchover has made

Fixed. Harm to the source.

**Found by.** The promise check, promise 47, in the timetable `switchover`.

**How it showed.** After a switchover and the way back, `destroy` exited with 0. The source had no slot, publication or trigger of Tidemark's, but still had schema `tidemark`.

**Cause.** Each switchover promotes its new primary. A promotion keeps that schema, by which a node that was away learns that the database is no replica, and a switchover records the direction there.
`destroy` removes only what Tidemark installs on a source.

**Fix.** `destroy` drops that schema once the switchover has made the replicas, unless a user's object depends on it (`SwitchoverRemains`). Each replica has the direction too, so a node that was away learns it there.

**Test.** `SwitchoverTest.theOldestReleaseSwitchesToTheNewestAndIsAsItWasAfterTheWayBack`.
