# A paused site refuses readers after a restart of everything

Open. Stall.

**How it showed.** `run` and its replica restart together during a pause, and readers get 40001 until `resume`, although a pause is
to stay readable through any restart. They also refuse for as long as the source is down or cannot be followed. It needs queues that
can go back: `queue.copies = 1`, one ZooKeeper server, or `[existing]`. Either restart alone does no harm.

**Cause.** It is the price of [a fix](consistent-lsn-went-back-with-new-or-old-queues.md). Both disks may be an image that was taken
during the pause, from before a `resume`. Nothing on them tells that from a reboot, so the site must reach the end of the source's WAL.

**What was tried.** Trusting the stored pause brings the wrong answer back. The slot is no witness, since a crash of the source sets it
back. The plan: `pause` leaves a record on the source, which `resume`, a promotion and new queues must remove before more is published.

**How to avoid it.** Restart Tidemark and the replica one after the other. Otherwise `resume`, and pause again.

**Test.** `paused_site_refuses_after_a_restart_of_everything` in [it/known-issues](../../it/known-issues), expected to fail.
