# A replica that restarted together with a single node refused readers until its whole backlog was applied

Fixed. Stall.

**Found by.** The promise check.

**How it showed.** In the timetable `single` of `it/promise-check`, `run` and the replica were stopped, and later lost power, both with intact disks.
Readers got 40001 for 27 and 35 s on a busy machine.

**Cause.** It was the cost of [a fix for a wrong answer](consistent-lsn-went-back-with-new-or-old-queues.md). An only copy of the queues may have gone back
together with the replica, so the only bound on what was published was the end of the source's WAL.

**Fix.** The bound is now the limit on reading in the [notes on the source](../../docs/operating/source.md#notes-on-the-source): what capture had read, and a few seconds more.
[Without the source there is still none](restarted-machine-stays-closed-while-the-source-is-down.md).

**Cost.** That of [the limit](restored-source-with-an-early-clock-commits-below-the-consistent-lsn.md).

**Test.** `NewQueuesTest.aMachineThatRestartsNeedsOnlyTheBeginningOfItsBacklog`. The simulation's `RESTORES` runs use this bound.
