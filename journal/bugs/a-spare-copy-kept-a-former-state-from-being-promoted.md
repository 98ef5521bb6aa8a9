# A spare copy kept the former state from being promoted

Fixed. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** With two copies a shard, the source was lost during `resync --all`. `promote --source-lost` waited for queues that were gone, and failed.

**Cause.** The sync fills only the first copies, and former states were used only for a shard with no state at all. A second copy counted as one, even if it lacked
published rows.

**Fix.** While a resync of all tables is unfinished, the first copies go back to their former states, and the promotion chooses among all copies. A resync that
has only been asked for does not count, since its queues are still there.

**Cost.** None.

**Test.** `FormerStateTest.itIsPreferredToASpareCopyThatIsBehind`
