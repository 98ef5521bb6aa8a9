# Each attempt of capture scanned a backlog for DDL again

Fixed. Stall.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The stream broke amid a backlog of over 16 MB with DDL in it, and the next attempt decoded all the rest once more before it passed on a commit.
From reading, a scan that outlasted the stream's timeout could have repeated for as long as the backlog did.

**Cause.** The result of [the look](ddl-without-a-trigger-shows-half-a-transaction.md) ended with its attempt.

**Fix.** The node keeps how far a look that took a scan has vouched. Later attempts begin with that, unless the slot is another or the source has restarted.

**Cost.** None. Another node, or a restarted one, still scans for itself.

**Test.** `UnreportedHistoryTest.aBacklogIsNotScannedAgainWhenTheStreamBreaks`
