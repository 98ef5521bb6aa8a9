# A site was ready while every reader of a locked table timed out

Fixed. Status.

**Found by.** A tester of the fix for [readers who wait for a lock](ready-while-readers-waited-for-a-lock-on-one-table.md).

**How it showed.** A session held an exclusive lock on a table's storage. A reader with `lock_timeout = 900ms` failed 22 times in 20 s, and the status said `following`.

**Cause.** The gate looked only for readers who had waited for a second.

**Fix.** It also looks for the lock: an `ACCESS EXCLUSIVE` one on a table's view, storage or index, held or awaited by a user's session or a prepared transaction.
Tidemark's own locks and autovacuum's still count only once a reader has waited for a second.

**Cost.** Such a lock makes the site unready after 2 to 4 s, even if nobody reads that table. `pg_locks` is read twice for each look.

**Test.** `ObservedHealthTest.aLockThatReadersWouldWaitForIsNoticed`
