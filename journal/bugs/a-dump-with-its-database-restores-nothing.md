# A backup of a replica by `pg_dumpall`, or with `--create`, restores nothing

Fixed. Stop.

**Found by.** An independent test of the operator's tools.

**How it showed.** The script sets the database's `default_transaction_read_only`, and connects again. Every later statement fails, and `psql` exits with 0. The dump itself is whole.

**Cause.** Tidemark stores that setting on the database, so that clients which ask for a writable server skip it.

**What was tried.** `ALTER SYSTEM` and `ALTER ROLE ALL` are in no dump, but hold for the server's other databases. An ordinary exception for superusers would send their writable connections to the replica, which the setting is there to prevent.
A login trigger needs PostgreSQL 17. A name with hyphens, which only a login understands, makes the restore report an error.
A hidden entry at the end of the database's own array would hide the next `ALTER DATABASE` too.

**Fix.** Each superuser that can log in gets `default_transaction_read_only = off` for this database at index 0 of its array in `pg_db_role_setting` (`RestoreExemption`).
`pg_dump` prints that, a login skips it, and `ALTER ROLE` appends behind it. After a restore it is an ordinary setting, until the gate connects and hides it again. A promotion removes it.

**Cost.** `\drds` shows a setting that has no effect. PostgreSQL itself never writes such an array, and a build with assertions would crash at it, so such a server gets none.
There, with `plain-role`, and for a role that is no superuser, the restore still needs `PGOPTIONS`: [that remains](a-plain-roles-dump-with-its-database-restores-nothing.md).

**Test.** `RestoredObjectsTest`.
