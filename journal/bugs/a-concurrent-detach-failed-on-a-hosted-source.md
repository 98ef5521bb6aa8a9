# A concurrent detach failed on a table that the installer could not lock

Fixed. Harm to the source.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** With an installer that is no superuser, as on a hosted service, `DETACH PARTITION ... CONCURRENTLY` on an excluded table failed with 42501.

**Cause.** The lock that [follows a renamed parent](an-unusual-spelling-hid-a-concurrent-detach.md) is taken as the installer, and its error reached the user.

**Fix.** If the lock is denied or the name is gone, the trigger reports the parent that it found first, and the command goes on.

**Cost.** None.

**Test.** `TriggerReportsTest.aConcurrentDetachWorksOnATableThatTheInstallerMayNotLock`
