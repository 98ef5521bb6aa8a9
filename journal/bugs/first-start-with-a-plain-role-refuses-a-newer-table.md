# With a plain role, the first start was refused if a table was created after `tidemark grants`

Fixed. Stop.

**Found by.** The promise check.

**How it showed.** On a source that creates a table every few seconds, each start ended with "The role may not read ...".

**Cause.** `check-role.sql` asked for `SELECT` on every table, although [a sync obtains it](rebuild-with-a-plain-role-failed-on-a-newer-table.md) by `grant_reading`.

**Fix.** It accepts a table and a schema on which the installer can grant that.

**Cost.** None.

**Test.** `HostedSourceTest.theAdministratorCanPrepareAPlainRole`
