# A paused site refused readers after a restart of everything

Fixed. Stall.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** `run` and its replica restarted together during a pause, and readers got 40001 until `resume`.

**Cause.** It was the price of [a fix](consistent-lsn-went-back-with-new-or-old-queues.md). Both disks may be an image that was taken
during the pause, from before a `resume`, and nothing on them tells that from a reboot.

**Fix.** `pause` and `resume` leave [notes on the source](../../docs/operating/source.md#notes-on-the-source). A stored pause that the source confirms bounds what was published (`PauseRequests`).
That [needs the source](restarted-machine-stays-closed-while-the-source-is-down.md), as does a pause that is to be noted at all.

**Cost.** Where the queues can go back, `resume` fails while the source is down. A promotion still ends the pause. The request has a new field.

**Test.** `PauseAndWaitTest.aPauseOutlastsRestarts…`, `NewQueuesTest.aMachineThatGoesBackIntoAPauseThatHasEndedStaysClosed`,
`RecoveryTargetTest.aStoredPauseIsABoundOnlyOnceTheSourceHasConfirmedIt`.
