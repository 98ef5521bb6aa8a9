# After a lost source, a promotion leaves out a table that was closed by a rewrite or a rejected change

Open. Lost data.

**Found by.** Known before this round.

**How it showed.** `ALTER TABLE` rewrites a table, and the source is lost before the resync ends. The promoted database has the table's last whole rows under another name, and
[a list of its later changes](later-changes-of-a-left-out-table-were-thrown-away.md). It does not have the table as of the final LSN, although the consistent LSN had passed those changes.

**Cause.** A closed table takes no changes until its new rows have arrived, while the other tables go on.

**What was tried.** Copies [keep a closed table's changes and replay them](promotion-leaves-out-a-table-in-its-resync.md), also [across other schema changes](promotion-gave-up-on-a-table-that-the-wal-could-restore.md). That cannot restore a table that was rewritten:
logical decoding does not give the new values, so they never left the source, and the later changes have no rows to apply to. Nor can it restore one on a copy that has rejected one of its changes.

The list [begins at the last whole rows](a-rejected-tables-changes-were-missing-from-its-list.md). It lacks the rows that capture could not carry, and what came during an earlier resync whose rows the copy rejected too.
Tables that need an operator keep 4 GB of changes together; beyond that the largest loses its list, and is left out.

**Why no promotion can mend it.** Take two sources that differ only in what `USING random()` drew. Until a resync reads the table, both send the same bytes, so nothing on the replica can give its rows at or above the rewrite.
The final LSN would have to lie below the rewrite. A site that has published more would then take back commits of all other tables, which readers have seen.

To let the operator choose that was looked into: the state is not there. With a table closed and 1,000 rows of another updated, their old versions were gone ten seconds after the update was published, on an overloaded machine.
To keep them and not to publish is `on-closed-table = "wait"`. Such a site now keeps that state [through new queues](waiting-site-loses-its-whole-state-with-the-queues.md), [a rebuild](rebuild-took-a-waiting-sites-whole-state.md)
and [a resync of all tables](waiting-site-is-filled-anew-without-a-whole-state.md).

**How to avoid it.** Promote a site with `on-closed-table = "wait"`, which ends at an LSN at which every table is whole.

**Test.** `promotion_leaves_out_a_rewritten_table` in [it/known-issues](../../it/known-issues), expected to fail.
