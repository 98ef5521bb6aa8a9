# A promotion of real tables emptied a table that it left out

Fixed. Lost data.

**Found by.** Following the manual's steps for a lost source.

**How it showed.** The site waited for a closed table, whose rows could still be read. After `promote --source-lost --without-table`, they were gone.

**Cause.** A real table is emptied for its resync when the site passes the closure.

**Fix.** The command copies the rows to a private table first. [The trial](../a-new-users-trial-of-real-tables.md#keeping-the-rows-of-a-table-that-is-left-out) has the options, and the two cases that are left.

**Test.** `RealTablesFailoverTest.aSitePassesAClosedTable*`, `ClosedInTheTailTest`, `AwaitedTablesTest`
