# `check` said nothing of a lock table that a few readers of a parent would fill

Fixed. Status.

**Found by.** The work on [that stop](readers-of-a-parent-fill-the-lock-table.md).

**How it showed.** With 365 partitions and default settings seven of twenty readers got 53200. By reading, `check` had no warning for that.

**Cause.** It counted only the locks of apply.

**Fix.** It counts those of a reader of the largest parent too. If a quarter of `max_connections` would fill the lock table, it warns, and names the `max_locks_per_transaction` with which every session can read that parent.

**Cost.** None.

**Test.** `WritesTest.aLockTableIsAdvisedThatHasRoomForTheReadersOfAParent`
