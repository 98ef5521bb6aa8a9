# A restarted site that has all that was published stays closed while capture is down

Open. Stall.

**Found by.** Known at format 6.

**How it showed.** It happens after a restart of everything.

**Cause.** Only capture can give a new gate a bound on what was published.

**What was tried.** The [source's limit on reading](../../docs/operating/source.md#notes-on-the-source) is a bound that a gate could fetch itself, but it lies ahead of the queues, so
no site reaches it without capture. With replicated queues the gate could fence and read their ends, as capture does; that was not built.

**How to avoid it.** Start capture.

**Test.** `restarted_site_stays_closed_while_capture_is_down` in [it/known-issues](../../it/known-issues), expected to fail.
