# With a spare copy, a waiting site was promoted without its closed table after `resync --all`

Fixed. Lost data.

**Found by.** A tester of the fix for [waiting-site-is-filled-anew-without-a-whole-state](waiting-site-is-filled-anew-without-a-whole-state.md).

**How it showed.** A shard had two copies. A table closed, `resync --all` left it closed, and the source was lost. `promote --source-lost` promoted the first copy's new state without the table, though its former state and the spare both had it.

**Cause.** The resync leaves the spare as it is, on the earlier queues. Its whole state made the former one seem needless. But the promotion then had to reach the new queues' gate, which the spare never can.

**Fix.** A peer of other queues that is below the copy's new state does not count (`FormerStates.isLeftBehind`).

**Cost.** The promotion needs `--replica` there too, as it does with one copy.

**Test.** `WaitingSiteTest.aSpareThatAResyncLeftBehindDoesNotHideIt`
