# Index builds on the source can keep a resumed sync from ending

Open. Stall.

**How it showed.** A resumed sync was removing the rows that had changed since its first attempt. After ten seconds it gave way to a `REINDEX CONCURRENTLY`
on the source, and had all of those rows to remove again.

**Cause.** The removal is one statement for each table (`FinishedPieces.removeStale`). It reads nothing on the source, so
[the snapshot's watchdog](index-build-waits-for-a-hung-sync.md) takes the sync for hung.

**What was tried.** Nothing was built. The removal could commit in steps.

**How to avoid it.** Hold back repeated concurrent index builds until the sync has ended.

**Test.** `index_build_undoes_a_resumed_syncs_removals` in `it/known-issues/waits.py`.
