# A user's index on a real table caused a resync

Fixed. Stall.

**Found by.** [An independent test of nightly work](../an-independent-test-of-nightly-work.md).

**How it showed.** An index that only the replica had failed on a row of a large reload. The table was closed and resynced, while the site waited.

**Cause.** The index was set aside, as invalid and under a name of Tidemark's. The batch's `TRUNCATE` then made it valid again, as any `REINDEX` does. It rejected the same row, and no longer counted as a user's.
The first guess was another way, which is real too: the builder began the index again within 250 ms. The test found the true cause in its third run. Two more were found by reading: the index's twin in the generation of a requested resync, and `ALTER COLUMN ... TYPE` in place, which builds it again and fails.

**Fix.** Abandoned indexes are dropped before a `TRUNCATE`. One that is being built again counts as a user's, and its build is cancelled. None is begun before the consistent LSN has moved. Twins are dropped with it.
Before a column gets another type, the users' indexes that PostgreSQL would build again are put off.

**Not covered.** A superuser's index on a partitioned table, at a change of type.

**Test.** `PlannersTrustTest.aUsersIndex*`
