# A commit with `NOTIFY` that waited for a synchronous standby held up all tables

Fixed. Stall.

**Found by.** A tester of the fix for [a commit that waited for a standby](commit-that-waited-for-a-standby-held-up-capture.md).

**How it showed.** The standby was down, and other writers went on with `local`. The replica stood still behind a waiting commit that had inserted a row and sent a notification. So it did behind one that had removed a large object.

**Cause.** `NOTIFY` takes an exclusive lock on "database 0" at the commit, and `lo_unlink` one on its object. `plain-writers.sql` took every exclusive lock on an object for DDL.

**Fix.** It leaves out those two. A strong lock on a relation, a temporary one too, [still counts](ddl-that-waits-for-a-standby-holds-up-capture.md).

**Cost.** None known. Nothing was measured: the query runs only for a commit that has been held for a second.

**Test.** `AbsentStandbyTest.aWaitingCommitWithALockThatIsNotDdlsHoldsUpNoOther`
