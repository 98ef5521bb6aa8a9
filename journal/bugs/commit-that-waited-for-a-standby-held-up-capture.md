# One commit that waited for a synchronous standby held up all tables

Fixed. Stall.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The source named a synchronous standby that was down, and committed with `synchronous_commit = local`. One role turned that on for a commit of its own, and the replica stood still while other writers went on.

**Cause.** Capture [held a commit until it was visible](ddl-without-a-trigger-shows-half-a-transaction.md), to see whether it had run DDL. One that waits for a standby is not visible.

**Fix.** Such a transaction still has all its locks. After a second, capture reads them, and passes the commit on if none is a lock that DDL takes and no trigger has reported any (`plain-writers.sql`).
The locks are read before the look, so a transaction that the look does not see had released none. [One with DDL still waits](ddl-that-waits-for-a-standby-holds-up-capture.md).

**Cost.** Such a commit adds a second of lag. The replica can show one that the standby lacks, [if a later commit calls for it](commit-that-only-waited-for-a-standby-was-shown.md).

**Test.** `UnfitSourceTest.theStatusNamesACommitThatWaitsForAStandby`, `HeldEventsTest.aCommitThatHeldNoLockOfDdlNeedNotBeSeen`
