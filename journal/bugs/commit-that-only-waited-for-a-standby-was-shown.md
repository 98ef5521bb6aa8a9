# The replica showed a commit that still waited for a synchronous standby, though it held up nothing

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** From reading. The source is cut off from its synchronous standby, and has no `synchronized_standby_slots`. All commits wait, and none is visible there.
After a second capture passed them on. A failover to that standby would lose them, and the replica would have shown transactions that no client of the source ever saw.

**Cause.** [A fix for a stall](commit-that-waited-for-a-standby-held-up-capture.md) let every waiting commit go on, also where nothing was held up behind it.

**Fix.** Such a commit goes on only if a later one has changed a table and is visible on the source, or if capture can hold no more (16 MB). In the first case the source itself shows what the standby lacks.

**Cost.** While commits wait and no other changes a table, the consistent LSN stands still, and `status` names the first. Only `synchronized_standby_slots` keeps the replica behind the standby in every case.

**Test.** `HeldEventsTest.butItStaysWhileItHoldsUpNoChangeThatTheSourceShows`
