# A switchover on real tables kept a guard in a replaced view or routine

Fixed. Stop.

**Found by.** The promise check.

**How it showed.** A switchover came shortly after `CREATE OR REPLACE VIEW`. It ended with 1, and left the new primary without a replica, since the two databases had different definitions. A plain promotion kept the guard without a word.

**Cause.** A replaced view or routine has a guard in its text while an older snapshot exists, and a view that reads no table has one for good. The promotion took both for the source's own text, and left them in place.

**Fix.** They count as adapted, and so are replaced (`own-texts.sql`). That goes by what was last made, and not by whether a guard is still due.

**Test.** `RealTablesFailoverTest.aSwitchoverTakesTheGuardsOutOfViewsAndRoutines`
