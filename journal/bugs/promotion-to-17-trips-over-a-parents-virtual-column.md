# A promotion of a replica older than 18 can leave out a parent that has a virtual column

Open. Stop.

**Found by.** A tester of the fixes to virtual columns.

**How it showed.** The source was PostgreSQL 18, and the replica a single server with 17, where only the virtual column should be left out. `promote` exited with 0 each time.

- A user's view on the replica read an inheritance parent, though not its virtual column. The parent and its child were listed as left out ("column does not exist"). They stayed views, and refused writes with 55000.
- A user's view on the replica read a partitioned table. It gave 42P01 afterwards, and was not listed.
- A partitioned table without partitions was listed as left out, with a syntax error at `VIRTUAL`.

A head over a shard with 17 does the same if a user's view reads the virtual column: the table is listed as left out, and refuses readers. For a head with 18, which is what was run, that came with
[the fix for virtual columns with a cast](a-heads-promotion-left-out-a-table-with-a-virtual-column.md); before, the table could be read but took no `INSERT`.

No row was seen to be lost.

**Cause.** Inferred from the symptoms: the view that a user's view depends on is redefined over the new table with all its columns, also the one that was left out.
A parent without partitions is declared with its virtual columns whatever the server's version.

**What was tried.** Nothing was built; it was found at the end of the round. The redefined view could have an error in the place of that column.

**How to avoid it.** Promote a replica with PostgreSQL 18 or later. Or drop your views on such parents first and create them again afterwards, and create a parent without partitions by hand.

**Cost.** None.

**Test.** `promoted_child_stays_a_view` and `promotion_loses_a_view_and_a_bare_parent` in [it/known-issues](../../it/known-issues), expected to fail.
