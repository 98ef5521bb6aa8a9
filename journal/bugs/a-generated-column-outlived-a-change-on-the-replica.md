# A generated column got other values after a change on the replica

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** After `ALTER TEXT SEARCH CONFIGURATION english` on the replica, a column of `to_tsvector('english', ...)` got other values than on
the source, and its table stayed open. An upgrade of the replica's glibc or ICU would have done the same to `lower()`.

**Cause.** The two servers were compared only when a table was created, altered or resynced.

**Fix.** After each statement that writes such a table, a trigger works out what its columns depend on. If that has changed, it proves them again in
the same transaction, and a failure closes the table. Tables that do not depend on the change stay open. [What is
left](a-generated-column-outlives-what-proved-it.md).

**Cost.** One query of the catalogs for each statement that apply runs on a table whose stored columns the replica computes, which only sources before
18 have.

**Test.** `GeneratedColumnsTest.aChangeOnTheReplicaClosesOnlyTheTablesThatDependOnIt`. No library was upgraded in a test.
