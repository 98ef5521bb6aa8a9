# A view that was made on a placeholder never worked, and without a superuser a REVOKE on one was lost

Fixed. Security.

**Found by.** A tester of the fix for [a lost REVOKE on a head](revoke-with-an-old-snapshot-is-lost-on-a-head.md).

**How it showed.** A placeholder has a table's name from a rename until that is published, and while the replica cannot create the table in any form. A user's view that was made on it raised 42P01 for good.
Where Tidemark's role was no superuser, `GRANT` and `REVOKE` on it succeeded and were lost.

**Cause.** A placeholder is a view of its own, which is dropped.

**Fix.** A second event trigger raises 40001 for any DDL whose transaction has locked a placeholder or uses its row type (`refuse_use()` in `refuse-grant.sql`). Only a superuser can make event triggers, and any other role is
refused unless the operator names `plain-role` in `accept`.

**Cost.** Each DDL command on the replica looks for placeholders. With `plain-role` accepted both faults remain: run `SELECT FROM t LIMIT 1` first, in the same transaction.
A table that could not be created opens without its grants if `resync --all` came in between, which denies readers and shows them nothing.

**Test.** `FreedColumnsTest.nothingIsMadeOnAPlaceholder`
