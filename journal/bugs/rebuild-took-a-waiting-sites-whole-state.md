# A rebuild took from a waiting site the state in which every table was whole

Fixed. Lost data.

**Found by.** A developer, while fixing [waiting-site-loses-its-whole-state-with-the-queues](waiting-site-loses-its-whole-state-with-the-queues.md).

**How it showed.** Only the second site waited, and a table stayed closed. The node returned with an empty data directory, so that site was rebuilt from the first.
It had answered for every table until then. Now it refused all readers, and `promote --source-lost` left the table out.

**Cause.** The new state has the table closed, and begins after the closing.

**Fix.** Such a site could publish nothing of the new state, so a copy that has the site's published state is left as it is until the tables have opened (`WholeStateCheck`).
One of several shards that only lacks frames is still rebuilt: the others may wait for it, and hold up the resync. It [keeps its former state](waiting-site-is-filled-anew-without-a-whole-state.md).

**Cost.** The copy takes no changes meanwhile, and is filled only after the table has opened, also if it is merely its peer that has failed on the table. Until then its promotion needs `--replica`.

**Test.** `WaitingSiteTest.aSecondServerIsRebuiltOnlyOnceTheTableIsOpen` and `aSecondSiteOfShardsKeepsItWithNewQueues`.
