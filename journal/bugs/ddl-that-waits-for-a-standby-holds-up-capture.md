# DDL that waits for a synchronous standby holds up all tables

Open. Stall.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The source's synchronous standby is down, and other writers go on with `synchronous_commit = local`. A transaction that wrote rows, and also ran DDL or took a lock as DDL does, waits for the standby. The replica stands still behind it.

**Cause.** Capture [holds a commit until it is visible](ddl-without-a-trigger-shows-half-a-transaction.md), since only then do the catalogs show what it changed without a report.

**What was tried.** [Commits without such a lock go on](commit-that-waited-for-a-standby-held-up-capture.md). With one, passing the commit on could show half of it: the lock does not say whether a new table is temporary, or a partition.

**How to avoid it.** Take a standby that is down out of `synchronous_standby_names`, or cancel the statement. `status` names its transaction.

**Test.** `ddl_waits_for_a_standby_that_is_down` in `it/known-issues/waits.py`.
