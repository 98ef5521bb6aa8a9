# A moved row that had been removed could be taken for lost

Fixed. Stall.

**Found by.** Reading, in the search for [why a table was closed over a moved row](a-row-that-was-only-late-was-taken-for-lost.md).

**How it showed.** It has not been seen to close a table. A copy that was given up, or returns with an old disk, can ask for a moved row that its sender has removed. It should then wait for its rebuild.
But if the sender's floor was still below the row, it would close the table after ten seconds, unless the gate had begun that rebuild.

**Cause.** Only the floor tells a row that was removed from one that was lost. Moved rows were removed once the site had published them, and a shard's floor follows `apply.retention` later, or later still after a change of gate.

**Fix.** A moved row is removed no sooner than the old row versions of its commit.

**Cost.** Shards keep moved rows and the fragments of large values for `apply.retention` longer.

**Test.** In the simulation, `ClosedTables` fails if a copy removes a moved row above its floor.
