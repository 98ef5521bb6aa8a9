# DDL beside a long exclusive lock held back the grants at a promotion

Fixed. Stop.

**Found by.** Developers or testers of fixes before format 7; which of them was not recorded.

**How it showed.** A table with a default was locked exclusively, other DDL committed, and the source was lost before the lock ended. `promote --source-lost` then gave no grants
until it was run again with `--accept-old-grants`. Nothing was granted wrongly.

**Cause.** A locked table's definitions cannot be printed, and only a complete reading counted as having seen the DDL.

**Fix.** [Each command prints what it has changed](../definitions-with-the-commit.md), which needs no lock on other tables.

**Cost.** That of the design.

**Test.** `LastRevokeTest.soIsAGrantBesideALongLock`
