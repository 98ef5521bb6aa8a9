# A waiting site that was filled anew gave up its only state in which every table was whole

Fixed. Lost data.

**Found by.** A developer, while fixing [waiting-site-loses-its-whole-state-with-the-queues](waiting-site-loses-its-whole-state-with-the-queues.md).

**How it showed.** `resync --all` left a table closed, so the site published nothing of the new state. Then the source was lost. `promote --source-lost` ended at the new state without that table, and said so.

**Cause.** A single server dropped its former state as soon as the new one was complete. Shards kept theirs, but a promotion used it only if they had no other.

**Fix.** The former state records whether it is a whole state of a waiting site. While the new one has no such LSN, it is neither dropped nor replaced by a further sync, and a promotion goes back to it (`FormerState.isOnlyWholeState`).
It does not if that could be below what readers have seen: if it is below the head's LSN, or if a single server had restarted and not yet been opened again.

To refuse the resync was tried first. It held up the other sites after a lost slot, and missed a table that closes only during the sync.

**Cost.** A new column. The copy needs room for both states until the table opens. The promotion needs `--replica` meanwhile, and a planned one is refused.
To promote the new state without the table, [give the former one up](../promotion.md#a-replica-that-is-being-filled-anew).

**Test.** `WaitingSiteTest.aServerKeepsItThroughResyncsThatLeaveATableClosed`, `shardsKeepItThroughResyncsThatLeaveATableClosed` and `theFormerStateIsDroppedOnceTheTableHasOpened`.
