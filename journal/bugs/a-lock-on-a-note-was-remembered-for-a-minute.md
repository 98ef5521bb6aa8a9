# A brief lock on a note stopped capture for a minute more

Fixed. Stall.

**Found by.** A tester of the core, in the promise check.

**How it showed.** Capture still stood 40 s after a lock on one of Tidemark's sequences had ended, and the status named processes that were gone.

**Cause.** A failed check of the source's WAL is kept for a minute, since it is costly to repeat. That also kept a mere wait for a lock.

**Fix.** That failure is not kept. [The lock itself](any-role-on-the-source-can-hold-up-capture.md) still holds capture up.

**Cost.** While the lock lasts, each try may decode the last stretch of WAL again.

**Test.** `SourceNotesTest.aLockIsNotRememberedAsAVerdictOnTheWal`
