# A waiting commit that Tidemark could not see was acknowledged once the setting matched capture

Fixed. Lost data.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A commit waited for a synchronous standby that was gone, and `synchronous_standby_names` became `'*'`. The source acknowledged the commit, which no standby had.
It took `track_activities = off`, an installer without `pg_read_all_stats`, or a source that refused the watch its session.

**Cause.** [Capture confirmed no commit that waits](a-commit-that-waited-for-a-standby-was-acknowledged.md), but learned of those from columns that can be hidden. A refused watch confirmed everything.

**Fix.** It goes by the ids of the open transactions, prepared ones too, which every role sees. An LSN is confirmed once all that were open there have ended.
A watch that is refused keeps its last session, or else uses a walsender. With neither, capture stops and says why.

**Cost.** With synchronous standbys, the slot is confirmed only behind the oldest open transaction, whose WAL the source keeps anyway. If the role may no longer log in and its sessions
are ended, capture stops although its stream may be alive. The installed function `waits_for_standby` is gone.

**Test.** `UnfitSourceTest.aCommitThatWaitsForANamedStandbyIsNotConfirmed`, `aWatchThatIsRefusedConfirmsNothingMore`.
