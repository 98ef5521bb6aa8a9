# `verify` found no difference though an index of the replica lacked a row

Fixed. Wrong answer.

**Found by.** Known at format 6.

**How it showed.** With an index on the replica damaged by hand, a look-up found nothing, and `verify` said "No difference".

**Cause.** `verify` only scanned tables.

**Fix.** `IndexCheck` looks up each value that a scan finds for the keys of a B-tree or hash index, and compares the counts. That needs no extension.
[What is left](verify-does-not-read-indexes.md).

**Cost.** For each index, `verify` scans its table on each copy twice or more, sorts it, and looks each value up.

**Test.** `VerifyTest.anIndexThatLacksARowIsADifference`
