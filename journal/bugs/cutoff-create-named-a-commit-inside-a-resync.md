# `cutoff create` named a commit at which a table was being resynced

Fixed. Lost data.

**Found by.** An independent test of clients.

**How it showed.** A resync after a migration waited 7 s for a writer. `cutoff create` exited with 0 meanwhile. That table gave 55000 at the cut-off, and the export failed. `cutoff list` said that an export had it.

**Cause.** A site skips the LSNs at which a table is closed, but a cut-off can name one. The resync's snapshot is later, so no replica has the rows of that commit.

**Fix.** The command looks at the catalog of its commit. If a table was being resynced there, it waits for the resync, drops the name, and names a new commit, up to three times. It warns of tables that need an operator. `cutoff list` names the closed tables apart from the changed ones.

**Cost.** The command lasts as long as the resync. [The function on the source](the-source-confirmed-a-cutoff-that-lacked-a-table.md) cannot choose its commit.

**Test.** `CutoffsTest.theCommandNamesNoCommitThatLacksATableInItsResync`
