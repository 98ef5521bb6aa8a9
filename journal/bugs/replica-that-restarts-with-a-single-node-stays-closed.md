# A replica that restarts together with a single node refuses readers, though it has all that was published

Open. Stall.

**How it showed.** In the timetable `single` of `it/promise-check`, `run` and the replica were stopped, and later lost power, both with intact disks.
Readers got 40001 for 27 and 35 s on a busy machine, until the whole backlog was applied. If the source is down, or during a pause, they get it for as long as that lasts.

**Cause.** It is the cost of [a fix for a wrong answer](consistent-lsn-went-back-with-new-or-old-queues.md). An only copy of the queues may have gone back
together with the replica, so the only safe bound on what was published is the source's own LSN.

**What was tried.** Nothing. From inside, a machine that has restarted looks like one that has returned to a snapshot. A tighter bound would have to be kept elsewhere, as on the source.

**How to avoid it.** Restart Tidemark and the replica one at a time, or run a cluster with three queue nodes.

**Test.** `replica_that_restarts_with_a_single_node_stays_closed` in [it/known-issues](../../it/known-issues), expected to fail.
