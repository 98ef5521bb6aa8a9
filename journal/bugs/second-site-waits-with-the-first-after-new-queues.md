# After new queues, a second site waits for as long as the first waits for a closed table

Open. Stall.

**Found by.** A tester of the fix for [copy-was-rebuilt-from-a-peer-that-was-behind-it](copy-was-rebuilt-from-a-peer-that-was-behind-it.md).

**How it showed.** Only the first site had `on-closed-table = "wait"`, and a table stayed closed. The node returned with an empty data directory.
The second site stayed readable, but got no commit until the table opened: "copy main has yet to reach ..., which the copy has published".

**Cause.** That fix, which stays because the old bug lost data. A copy of earlier queues is rebuilt only once its peer has applied all that it has published,
and this peer stops on purpose before the commit that closed the table.

**What was tried.** In `fbba29eb` the gate let the waiting site apply without publishing. That ended the stall, but was undone, since it brought a worse bug: after a second lost data directory, `promote --source-lost`
of that site ended without the closed table. New queues raise `shard.collected` above the published LSN, and the promotion then cannot go back there. [That bug](waiting-site-loses-its-whole-state-with-the-queues.md) has to be mended first.

**How to avoid it.** Let the table open, or turn the first site's wait off.

**Test.** `second_site_waits_with_the_first` in [it/known-issues](../../it/known-issues), expected to fail.
