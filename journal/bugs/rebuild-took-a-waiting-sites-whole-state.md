# A rebuild took from a waiting site the state in which every table was whole

Fixed. Lost data.

**Found by.** A developer, while fixing [waiting-site-loses-its-whole-state-with-the-queues](waiting-site-loses-its-whole-state-with-the-queues.md).

**How it showed.** Only the second site waited, and a table stayed closed. The node returned with an empty data directory, so that site was rebuilt from the first.
It had answered for every table until then. Now it refused all readers, and `promote --source-lost` left the table out. `resync --all` did the same to a first site that waited.

**Cause.** The new state has the table closed, and begins after the closing. The former state is dropped once the new one is complete.

**Fix.** Such a site could publish nothing of the new state, so a copy that has the site's published state is left as it is until the tables have opened (`WholeStateCheck`).
A resync of all tables does not begin while the first site has that state and a table cannot be replicated. [What shows only during the sync](waiting-site-is-filled-anew-without-a-whole-state.md) is not covered.

**Cost.** The copy takes no changes meanwhile, and is filled only after the table has opened, also if it is merely its peer that has failed on the table. It can be promoted only with `--replica`.
If the first site waits and the slot is lost, all sites stand still until such a table is mended or excluded, or the wait is turned off.

**Test.** `WaitingSiteTest.aSecondServerIsRebuiltOnlyOnceTheTableIsOpen`, `aSecondSiteOfShardsKeepsItWithNewQueues` and `aResyncOfAllIsRefusedWhileItWouldLeaveATableClosed`.
