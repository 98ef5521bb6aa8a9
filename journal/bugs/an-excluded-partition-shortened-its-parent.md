# An excluded partition silently shortened its parent

Fixed. Wrong answer.

**How it showed.** A total over the parent lacked the partition's rows.

**Cause.** An excluded table was not described at all, so the parent's view was made of the others.

**Fix.** It is described like an unlogged partition: as unsupported, which closes its parents. Its rows are still not published. A selection that has such a table from the
outset is refused. `accept = ["partial:schema.parent"]` asks for the shortened parent.

**Cost.** Until then, the replica has a placeholder with the excluded table's name and columns. If the parent had been whole, sites wait for it meanwhile.

**Test.** `RowsElsewhereTest.soDoesAParentWithAnExcludedPartitionUntilThatIsAccepted`
