# An index that was made just after a large rollback was left out

Fixed. Stall.

**Found by.** Reading. Its test is `EarlyWritesTest.aPreparedTransactionEndsEitherWayUnderAPlainRole`, which meets the case only if the rows are revoked late enough.

**How it showed.** The replica would lack the index until the next restart. Answers were right.

**Cause.** The index was built on rows that had been [written early](../early-writes.md) and were yet to be revoked, and its expression failed on one.

**Fix.** While the table has such rows, that failure only puts the build off.
