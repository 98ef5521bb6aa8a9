# A procedure that commits in a loop held the slot back, though the standby was healthy

Fixed. Harm to the source.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** In plain SQL, beside a synchronous standby: `waits_for_standby` was true at nearly every poll for as long as such a job ran, so the source
would have kept all its WAL meanwhile.

**Cause.** [That function](a-commit-that-waited-for-a-standby-was-acknowledged.md) went by the start of the statement, which is the same for all of a procedure's commits.

**Fix.** It went by the start of the transaction. The function is gone now, and [the transactions' ids](waiting-commit-that-cannot-be-seen-is-acknowledged.md) decide.

**Cost.** None.

**Test.** `UnfitSourceTest.aLaterCommitOfALongProcedureDoesNotHoldTheSlotBack`
