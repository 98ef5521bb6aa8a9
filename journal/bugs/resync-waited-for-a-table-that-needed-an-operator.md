# `resync` waited for ever for a table that needed an operator

Fixed. Status.

**Found by.** A tester of the fix for [tables that the WAL can restore](promotion-gave-up-on-a-table-that-the-wal-could-restore.md).

**How it showed.** `tidemark resync` of a table with a stale generated value never returned.

**Cause.** The command had its own list of the causes that last, which lacked four of them.

**Fix.** The list is gone. The command fails with the reason for any cause that needs an operator, as a planned promotion does.

**Cost.** None. The command now exits with an error where it used to wait.

**Test.** `LastWholeRowsTest.aFailureToReadIsNotTakenForAStaleGeneratedValueAndResyncWaitsForNeither`
