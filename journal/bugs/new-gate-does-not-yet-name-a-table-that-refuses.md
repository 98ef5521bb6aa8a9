# For its first seconds, a new gate did not name a table that refused

Fixed. Status.

**Found by.** Known at format 6. The promise check found it too.

**How it showed.** In the promise check, a table had refused for ten seconds when `run` was back from a restart. For 3 s its status had an LSN and no closed table. It did not report health.

**Cause.** [A table that is ahead of its site](status-does-not-name-a-table-that-refuses.md) was listed once the gate's own probe had seen it so for 1.5 s. A new gate started that clock anew.

**Fix.** What the probe's first round finds is listed at once, and an open site's status has no LSN before that round has ended.
[The status that is made without a gate](status-without-a-gate-misses-a-table-that-refuses.md) can still miss it.

**Cost.** A gate's first status can take half a second longer. A table that refuses only for a moment is listed if a new gate meets that moment.

**Test.** `ObservedHealthTest.aNewGateNamesATableThatRefusesInItsFirstStatusWithAnLsn`
