# DDL beside a long exclusive lock holds back the grants at a promotion

Open. Stop.

**Found by.** Developers or testers of this round's fixes; which of them was not recorded.

**How it showed.** A table with a default is locked exclusively, other DDL commits, and the source is lost before the lock ends. `promote --source-lost` then gives no grants
until it is run again with `--accept-old-grants`. Nothing is granted wrongly.

**Cause.** A locked table's definitions cannot be printed, and only a complete reading counts as having seen the DDL.

**What was tried.** Nothing was built. The plan: keep a reading for its grants, which need no lock, even if some definitions in it are older.

**How to avoid it.** Promote again with that option, and repeat the DDL since the lock began.

**Test.** `grant_beside_a_long_lock_counts_as_unread` in [it/known-issues](../../it/known-issues), expected to fail.
