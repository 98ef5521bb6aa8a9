# Index builds on the source could keep a resumed sync from ending

Fixed. Stall.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A resumed sync was removing the rows that had changed since its first attempt. After ten seconds it gave way to a `REINDEX CONCURRENTLY`
on the source, and had all of those rows to remove again.

**Cause.** The removal was one statement for each table (`FinishedPieces.removeStale`). It read nothing on the source, so
[the snapshot's watchdog](index-build-waits-for-a-hung-sync.md) took the sync for hung.

**Fix.** The removal goes through the table by `ctid`, in steps that are sized to take under a second, and commits each. A commit counts as progress.

**Cost.** An index build waits for the removal, [as it does while rows are read](index-build-waits-for-a-sync-that-is-reading.md). A table without changed rows is not scanned.

**Test.** `ResumptionTest.theRowsThatHaveChangedAreRemovedInSteps`.
