# Capture did not start if an old ZooKeeper listed ledgers that a bookie had half removed

Fixed. Stop.

**Found by.** A tester of the fixes to the queues.

**How it showed.** A bookie was killed just after it had removed an entry log, and the only ZooKeeper node returned with an old disk that still listed those ledgers.
The replica stood still with "no queue node returns entry 0 of ledger N", or with "capture has not yet said where the queues end". Nothing was lost.

**Cause.** The bookie's index forgot a deleted ledger only after the next checkpoint, so it pointed into a file that was gone. The bookie answered with an I/O error,
and only a denial makes capture replace the queues.

**Fix.** The bookie removes deleted ledgers from its index before it removes an entry log ([B17](../bugs-in-the-libraries.md#b17)). If that write fails, as on a full disk, the log still goes, since only that makes room.

**Cost.** The garbage collector makes a synced write that a checkpoint made before.

**Test.** `PatchedLedgerStorageTest.theEntriesOfARemovedEntryLogAreDeniedAtOnce`, and on real processes `OldDiskTest.anOldCoordinationNodeMayListLedgersThatTheBookieHasJustRemoved`. The case that showed it failed in one of two runs before, and in none of eight afterwards.
