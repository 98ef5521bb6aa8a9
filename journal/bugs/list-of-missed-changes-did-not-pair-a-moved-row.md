# A left-out table's list of changes did not say which row had got a new key

Fixed. Lost data.

**Found by.** A tester of the fix for [a left-out table's changes](promotion-leaves-out-a-table-that-the-wal-cannot-restore.md).

**How it showed.** An update of the key was listed as a `DELETE`, and an `INSERT` without the TOASTed values that had not changed. After many in one transaction, those values could not be assigned.

**Cause.** The list dropped the hand-over, whose id pairs the two.

**Fix.** It is listed as a row of kind `MOVE`, with the old key. That and the `INSERT` have the same number in the new column `move`.

**Cost.** The list has one more column, and one more row for each update of a key.

**Test.** None any more: the list of changes was removed when [sites began to wait by default](../waiting-by-default.md).
