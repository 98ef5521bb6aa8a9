# A table's name was denied for a moment after an unreported swap

Fixed. Wrong answer.

**Found by.** A test of the suite, which failed once.

**How it showed.** With no trigger firing, one transaction renamed a table and made another under its name. For some 50 ms a reader got 42P01 for that name.

**Cause.** A look at the catalogs lists the relations, and then reads the outlines of those that it has doubts about. If the transaction committed in between, the look saw the rename and not the new table,
which only the next look added.

**Fix.** A look that finds a difference lists the relations again, and starts over if [any has changed](a-name-was-denied-when-an-older-table-took-it.md). It does so twice at most, so amid a flood of DDL the moment can still come; that is part of
[what the look misses](ddl-that-the-look-at-the-catalogs-misses.md).

**Cost.** One more listing in each look that finds a difference. Not measured.

**Test.** `DdlAmidALookTest`, whose proxy commits the swap between the two readings.
