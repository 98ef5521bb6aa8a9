# A new gate whose first query failed did not name a table that refused

Fixed. Status.

**Found by.** The promise check.

**How it showed.** Three times, soon after all nodes were restarted, a status had an LSN and did not name a table that had long refused. It did not report health.

**Cause.** A new gate [gives no LSN before its first look](new-gate-does-not-yet-name-a-table-that-refuses.md), and lists at once what that finds. A query that failed counted as that look.

**Fix.** The first reading of the changed tables that succeeds is listed at once, however late it comes. A failure ends the wait for it only after 2 s, when the status says that readers' queries fail.

**Cost.** A new gate whose queries fail gives its first LSN 2 s later. For as long as they fail, the status says so, and cannot name the tables that are changed ahead.

**Test.** `ObservedHealthTest.aNewGateNamesATableThatRefusesInItsFirstStatusWithAnLsn`, with a first login that fails.
