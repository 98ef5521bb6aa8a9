# A rebuild from the source starts over if more than `queue.cap` is written meanwhile

Open. Stop.

**How it showed.** It happens each time that so much is written while the source makes the snapshot.

**Cause.** The queues keep frames from before the snapshot, and give the copy up at the cap.

**What was tried.** Nothing yet. No fix is known that keeps the cap.

**How to avoid it.** Raise `queue.cap`, and end long transactions on the source.

**Test.** `rebuild_starts_over_at_the_cap` in [it/known-issues](../../it/known-issues), expected to fail.
