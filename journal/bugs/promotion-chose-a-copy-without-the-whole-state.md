# A promotion of a waiting site chose a copy that lacked the whole state

Fixed. Lost data.

**Found by.** A developer, while fixing [waiting-site-loses-its-whole-state-with-the-queues](waiting-site-loses-its-whole-state-with-the-queues.md).

**How it showed.** One of a shard's two copies lost its disk during a wait, and was built from the other. `promote --source-lost` left the closed table out, though the other copy could still give every table.

**Cause.** A copy that is built from a peer has no state from before the peer's last schema change. The choice compared the copies only at the LSN that they had applied.

**Fix.** At a site that waits, a copy that can go back to the last whole LSN comes first (`CopyChoice`). The promotion waits for it to reach the gate, as long as it makes progress.

**Cost.** None beyond that wait.

**Test.** `WaitingSiteTest.aPromotionTakesTheCopyThatHasIt`.
