# A promotion of a replica older than 18 could leave out a parent that has a virtual column

Fixed. Stop.

**Found by.** A tester of the fixes to virtual columns.

**How it showed.** The source was PostgreSQL 18, and the replica a single server with 17, where only the virtual column should be left out. `promote` exited with 0 each time.

- A user's view on the replica read an inheritance parent, though not its virtual column. The parent and its child were listed as left out ("column does not exist"). They stayed views, and refused writes with 55000.
- A user's view on the replica read a partitioned table. It gave 42P01 afterwards, and was not listed.
- A partitioned table without partitions was listed as left out, with a syntax error at `VIRTUAL`.

A head over a shard with 17 does the same if a user's view reads the virtual column: the table is listed as left out, and refuses readers. For a head with 18, which is what was run, that came with
[the fix for virtual columns with a cast](a-heads-promotion-left-out-a-table-with-a-virtual-column.md); before, the table could be read but took no `INSERT`.

No row was seen to be lost.

**Cause.** The view that a user's view depends on was redefined over the new table with all its columns, also the one that was left out.
A partitioned table without partitions was declared as on the source, whatever the server's version, and whatever the partitions beside it had become.

**Fix.** That view raises 42703 in the place of such a column, and answers for the others. A level without partitions is declared like the rest of its family. If the family has no rows at all, an older server goes without the column and lists it, and a head calls it stored.

**Cost.** None.

**Test.** `WhatIsLeftOutTest.anOlderServerLeavesOutOnlyTheVirtualColumns`
