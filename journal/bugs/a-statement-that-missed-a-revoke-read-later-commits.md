# A statement that had missed a `REVOKE` read later commits

Fixed. Security.

**Found by.** An independent record of a cluster under faults, once in 11,702 reads.

**How it showed.** A head showed one row that was committed 2 ms after a `REVOKE`. The reader's next statement got 42501.

**Cause.** PostgreSQL checks privileges in a cache, and a commit is visible before it sends its invalidations. The guess was confirmed on plain PostgreSQL 18, with a debugger's breakpoint on `AtEOXact_Inval` as the injection point:
while a commit with a `REVOKE` and an `INSERT` stood there, a new statement of the revoked role read the new row. One transaction of the replica can publish both of the source's commits, so it has that window where the source has none.

There is a wider one. A `READ COMMITTED` transaction that already has its locks and plans takes in no invalidations. It went on reading later commits with a prepared statement, which makes a test that needs no debugger.

**Fix.** Each view's plan already has a version that is compared with the snapshot's, for replaced routines (`planned-routines.sql`). A revocation now raises it too. A statement that is behind gets 40001, if its transaction has locked that view.
After a revocation on a schema or a `SECURITY DEFINER` routine, every statement that is behind does.

**What was rejected.** An exclusive lock on the view: each `REVOKE` would wait for long reports, or end them. Publishing the revocation in a transaction before the LSN: that costs a second commit, and leaves the wider window.

**Cost.** After a revocation, all sessions plan their statements on replicated tables again. A reader that keeps its right gets 40001 too, if its statement is being planned at that moment.

**Limits.** The check is in the views of the layout `versions`. Real tables do not have it.

**Test.** `ChangedRolesTest.aStatementThatHasMissedARevokeReadsNoLaterCommit`. A head refuses that test's transaction anyway, so the narrow window there has no test.
