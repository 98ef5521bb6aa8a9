# A stranger's function can be called if Tidemark's schema is dropped by hand

Open. Security.

**How it showed.** A superuser drops Tidemark's schema while it runs. A role with `CREATE` on the database commits a schema and a function of the same names between
[the check](a-schema-in-the-place-of-a-dropped-one-was-called.md) and the next statement, and that function runs with Tidemark's rights.

**Cause.** A function can only be called by name, and the check is a transaction of its own.

**What was tried.** Nothing was built. The plan: any role can lock a schema until its transaction ends, with `pg_get_object_address`. Each check and call would have to be one transaction that does so.

**How to avoid it.** Stop Tidemark before you drop its schema, or use `destroy`.

**Test.** `stranger_replaces_the_schema_after_the_check` in `it/known-issues`.
