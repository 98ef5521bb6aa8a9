# With a plain role, `check` and `resync --all` fail if a schema got its first table after `tidemark grants`

Open. Stop.

**How it showed.** In the promise check, `resync --all` exited with "permission denied for schema", and the hint "Connect as a user with more rights".

**Cause.** `PostgresSource.inspect` looks each table up with `to_regclass`, which needs `USAGE` on its schema. The role has that only where a table was when
`tidemark grants` ran, or where a sync has [obtained it](first-start-with-a-plain-role-refuses-a-newer-table.md).

**What was tried.** Nothing yet. A look-up by OID needs no right.

**How to avoid it.** Run `tidemark grants` again first.

**Test.** `plain_role_is_refused_a_schema_with_its_first_table` in [it/known-issues](../../it/known-issues), expected to fail.
