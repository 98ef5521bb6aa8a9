# Capture does not start if an old ZooKeeper lists ledgers that a bookie has half removed

Open. Stop.

**Found by.** A tester of the fixes to the queues.

**How it showed.** A bookie was killed just after it had removed an entry log, and the only ZooKeeper node returned with an old disk that still listed those ledgers.
The replica stood still with "no queue node returns entry 0 of ledger N", or with "capture has not yet said where the queues end". Nothing was lost. If the kill comes 15 s later, Tidemark recovers by itself.

**Cause.** Inferred from the symptoms: the bookie's index forgets a ledger only at a later flush, so it points into a file that is gone. The bookie answers with an I/O error,
and only a denial makes capture replace the queues.

**What was tried.** Nothing was built. An I/O error may pass, and the queues may have the only copy of their frames, so it cannot simply count as a denial.

**How to avoid it.** Run three coordination nodes. `resync --all` ends the stop.

**Test.** `old_zookeeper_lists_half_removed_ledgers` in [it/known-issues](../../it/known-issues), expected to fail when it meets its race.
