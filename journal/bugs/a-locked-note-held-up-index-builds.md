# A lock on a note held up the users' index builds, and the status gave a false cause

Fixed. Harm to the source.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A role [queued a lock on a note](any-role-on-the-source-can-hold-up-capture.md). A user's `CREATE INDEX CONCURRENTLY` waited for as long, and the status
spoke of a large transaction.

**Cause.** Capture's statement waited for the lock with its snapshot.

**Fix.** It waits for 250 ms at a time. After five seconds the capture attempt ends with an error that names the sequence and the processes.

**Cost.** None.

**Test.** `SourceNotesTest.aWaitForALockEndsAndNamesTheProcess`.
