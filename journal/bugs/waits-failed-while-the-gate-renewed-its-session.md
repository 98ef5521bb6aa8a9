# Waits failed while the gate renewed its session on the source

Fixed. Stall.

**Found by.** An independent test of [the fix that caused it](a-wait-confirms-a-write-of-a-restored-source.md).

**How it showed.** Once a minute every `wait_for_lsn` took a second, or failed if its timeout was shorter. While the source admitted no new session, none succeeded, though the replica followed.

**Cause.** The gate closes its session each minute, for the sake of a smart shutdown, and opened the next a second later. Waits had come to depend on it.

**Fix.** It opens the next session first, and keeps the last unless the source is down or shutting down.

**Cost.** Two sessions for a moment.

**Test.** `PauseAndWaitTest.theEndOfAnIdleSourcesWalIsReachedAndOnlyOnAServerThatMayAnswer`.
