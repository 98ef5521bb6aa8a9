# After new queues, a second site waited for as long as the first waited for a closed table

Fixed. Stall.

**Found by.** A tester of the fix for [copy-was-rebuilt-from-a-peer-that-was-behind-it](copy-was-rebuilt-from-a-peer-that-was-behind-it.md).

**How it showed.** Only the first site had `on-closed-table = "wait"`, and a table stayed closed. The node returned with an empty data directory.
The second site stayed readable, but got no commit until the table opened: "copy main has yet to reach ..., which the copy has published".

**Cause.** That fix. A copy of earlier queues is rebuilt only once its peer has applied all that it has published,
and this peer stops on purpose before the commit that closed the table.

**Fix.** If a rebuild finds its peer behind, and the peer has stopped there, the gate lifts the hold for that closing. The sites that wait then apply without publishing, as they do when the queues are half full.
It was undone once, since it led to [a site that lost its whole state](waiting-site-loses-its-whole-state-with-the-queues.md), and came back when that was fixed.

**Cost.** Old row versions pile up on those sites until the table opens. The simulation has no new queues behind a copy, and does not cover this.

**Test.** `NewQueuesTest.aSecondSiteGoesOnThoughItsPeerWaitsForAClosedTable`.
