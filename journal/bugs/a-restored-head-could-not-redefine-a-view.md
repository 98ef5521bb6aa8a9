# A restored head could not redefine a view whose column asks for the default collation

Fixed. Stop.

**Found by.** A tester of the fix for [a-head-lost-the-implicit-casts-of-a-condition](a-head-lost-the-implicit-casts-of-a-condition.md).

**How it showed.** A head that was restored from a dump stood still at `DROP COLUMN`, and `promote` failed, with `cannot change collation of view column`.
The table had a column `name COLLATE "default"`, or such a one of a domain with another collation, and a user's view read it.

**Cause.** The restore gave the column the built-in collation. Once Tidemark had made its copy of that, no name led to it, and [without the clause](a-head-could-not-redefine-a-view-with-text.md) the type's own collation won.

**Fix.** At each connection, such columns of Tidemark's views, foreign tables and their parents get the copy, as on a head that was never restored (`unsent-coercions.sql`).

**Cost.** One scan of `pg_attribute` when Tidemark connects to a head. Not measured.

**Test.** `RestoredDatabaseTest.aRestoredHeadIsNotOpened`: [such a head is now refused](a-restored-promoted-head-can-answer-wrongly.md).
