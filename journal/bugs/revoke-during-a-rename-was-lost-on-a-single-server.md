# On a single server, a REVOKE on a table that was being renamed was lost

Fixed. Security.

**Found by.** A tester of the fix for [the same on a head](revoke-with-an-old-snapshot-is-lost-on-a-head.md).

**How it showed.** A worker had made a rename, and its LSN was not yet published. `REVOKE` on the name that the table still had succeeded, and the role went on reading the table under its new name.

**Cause.** The statement went to the placeholder that kept the old name (`FreedNames`). Only heads had the event trigger that refuses that.

**Fix.** Every server has it (`refuse-grant.sql`), [if Tidemark's role is a superuser](privileges-do-not-pass-through-a-placeholder.md).

**Cost.** Each `GRANT` and `REVOKE` on a single server reads `pg_class` and `pg_attribute` once. It raises 40001 on a placeholder, also with `ON ALL TABLES IN SCHEMA`, and on a view that is newer than
its transaction's snapshot. The layout changed.

**Test.** `KnownTablesTest.aRevokeIsNotLostOnTheOldNameOfARenamedTable`
