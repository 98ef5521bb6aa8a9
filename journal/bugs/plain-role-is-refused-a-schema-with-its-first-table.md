# With a plain role, `check` and `resync --all` failed if a schema got its first table after `tidemark grants`

Fixed. Stop.

**Found by.** The promise check.

**How it showed.** In the promise check, `resync --all` exited with "permission denied for schema", and the hint "Connect as a user with more rights".

**Cause.** `PostgresSource.inspect` looked each table up with `to_regclass`, which needs `USAGE` on its schema. The role has that only where a table was when
`tidemark grants` ran, or where a sync has [obtained it](first-start-with-a-plain-role-refuses-a-newer-table.md).

**Fix.** It looks them up by OID, which needs no right. The sync then obtains `USAGE`.

**Cost.** None.

**Test.** `HostedSourceTest.theAdministratorCanPrepareAPlainRole`
