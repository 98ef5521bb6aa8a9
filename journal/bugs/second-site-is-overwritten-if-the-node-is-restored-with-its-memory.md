# A second site was overwritten if the source and the node were restored with the node's memory

Fixed. Lost data.

**Found by.** Reading the fix for [second-site-is-overwritten-if-the-restore-is-forgotten](second-site-is-overwritten-if-the-restore-is-forgotten.md).

**How it showed.** The source, the first replica, the queues and the running capture all returned to one snapshot of their machines, memory included. The second site, which alone had the last commits, was away.
When it returned, it did not fit the queues and was rebuilt, and those commits were gone. Its channels that had lost nothing could also take rows of the new history below its consistent LSN.

**Cause.** Two histories were told apart by the capture attempts that read them. Here one attempt goes on in both. A record of gaps between commit times caught only some cases: not after a lost data directory, with a clock that went back too, or for less than 10 s.

**Fix.** A copy is judged by the commits themselves ([the design](../receipts.md)).
- Capture confirms the slot only as far as each copy is known to share its history. For a copy that does not answer, it first stores a `Receipt`: that LSN, and the commits just after it.
- A copy that has published anything else is not emptied, and no other is filled from it, until it gets an empty database or an operator runs `resync --all`. A shard is judged by its site's last commit, so one that has lost no row of its own is kept too.
- A worker refuses a new part at or below what its copy has published.

No gaps are recorded any more. Those that an upgraded installation has still count, for a copy that was away before there were receipts.

**Cost.** One session on each copy, and up to ten small queries a second there while the gate moves. The slot is confirmed about 0.1 s later. A copy that goes away or returns costs a write to ZooKeeper, the source and the first copy.
A copy that takes more than 32,768 commits unseen by capture, and then has to be rebuilt before it has caught up, needs an operator.

**Test.** `ReceiptTest` tries every pair of short histories. In `RestoredMainSiteTest`: `aSecondSiteIsEmptiedOnlyIfItsReceiptHasWhatItPublished` and `aSecondSiteThatDiesWithTheNodeUnderLoadIsRebuilt`. `WorkerTest.aNewPartBelowWhatIsPublishedStopsTheChannel`.
They restore disks and then change the cursors. None restores a machine's memory.
