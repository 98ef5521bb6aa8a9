# A copy closed a table for want of a moved row, while it only had to wait for its peer

Fixed. Stall.

**Found by.** The promise check.

**How it showed.** Both copies of one shard returned with old disks, under overload. That shard was filled from the source, and then both shards from a later snapshot. The two copies that had no part in the second rebuild
each closed `bank.documents`, which nobody had altered ("missing from its former channel"). The resync that followed closed it at the second site too.

No read was wrong. A channel does not pass a key update without its row, unless the table is closed on that copy from that commit on.

**Cause.** Each of the two waited for a row that the other shard's snapshot had skipped, and was to be rebuilt from its peer. A channel [leaves such a row to the gate for a minute](shards-rebuild-each-other-in-turn.md), whatever the gate is doing.
One copy's peer took 68 s to fill, as any large shard would. The other's peer was whole, and the gate had not begun after 85 s; the logs do not say why.

**Fix.** The closing is there so that a site does not stand still. So a channel first asks the other copies of its own shard (`AwaitedRow.Peer`). It goes on waiting while one of them is past the commit, or is being rebuilt,
which the gate's session `tidemark rebuild` there shows. The minute runs on during a rebuild, so tries that all fail do not prolong the wait. [Without such a peer the table is still closed](skipped-moved-row-closes-its-table-if-no-rebuild-begins.md).

**Cost.** One more connection to each peer from a copy that has waited for such a row for ten seconds.
The wait for a peer that is past the commit has no limit of its own. If that peer follows, the site goes on with it. If it cannot, the wait ends with the shard's rebuild from the source, and so needs the source.

**Test.** `OneMachineTest.aCopyThatLacksAMovedRowClosesNoTableWhileItsPeerIsRebuilt`, `AwaitedRowTest.aSkippedRowClosesNoTableWhileItsShardHasAnotherWayOn`. The simulation's workers ask their peers too.
