# A restarted site that has all that was published stays closed while capture is down

Open. Stall.

**How it showed.** It happens after a restart of everything. A single server that restarts while its rebuild waits for capture also refuses.

**Cause.** Only capture can give a new gate a bound on what was published. A copy that is to be rebuilt has no publishing session.

**What was tried.** Nothing yet. The second can keep its session until the rebuild empties the copy; for the first, no fix is known.

**How to avoid it.** Start capture.

**Test.** `restarted_site_stays_closed_while_capture_is_down` in [it/known-issues](../../it/known-issues), expected to fail.
