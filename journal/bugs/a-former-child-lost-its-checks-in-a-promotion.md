# After a lost source, a table that had just left its parent lacked its checks

Fixed. Wrong answer.

**Found by.** A tester of the fixes to promotion.

**How it showed.** After `NO INHERIT` or `DETACH PARTITION`, the source was lost before the definitions were read again. The promoted table took rows that the source refuses. No check was listed.

**Cause.** PostgreSQL leaves the inherited checks on such a table. The reading has them only on the parent.

**Fix.** The table gets the checks of its former ancestors as its own.

**Cost.** It is scanned for each, after it has opened.

**Test.** `LastRevokeTest.aTableThatHasLeftItsParentKeepsTheChecks`
