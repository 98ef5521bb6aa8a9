# A stranger's advisory lock kept a table closed

Fixed. Security.

**Found by.** A developer, while fixing [a setting that any role could forge](any-role-closed-a-partitioned-table.md).

**How it showed.** Any role, in any database of the server, could hold the advisory lock by which `DROP INDEX CONCURRENTLY` asks
for a table to be unpublished. That table was then never published.

**Cause.** `prepare.sql` did not ask who held the lock.

**Fix.** It counts only a lock of a member of the table's owner, in this database, as the unpublishing always did
(`requested.sql`).

**Cost.** None.

**Test.** `HostileDdlTest.aStrangersAdvisoryLockKeepsNoTableUnpublished`.
