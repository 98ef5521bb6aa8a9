# A switchover closed tables if an ordinary role owned the database

Fixed. Stop.

**Found by.** [The trial as a new user](../fresh-machine.md), on a database that the role `app` owns, with an enum in schema `public`.

**How it showed.** `switchover --dry-run` found no obstacle, and the switchover exited with 0. But on the old source the table with the enum was closed:
"schema public belongs to app, whose code Tidemark does not run". The way back was then refused. No row was lost.

The same happened on a plain replica, at that table's next `ALTER TABLE`, once the operator had run the `ALTER DATABASE ... OWNER TO app` that a promotion asks for.

**Cause.** From PostgreSQL 15 on, `public` belongs to `pg_database_owner`. A replica uses no type from a schema whose owner lacks Tidemark's rights.
The switchover took over the old source's schemas, but left that one alone, whoever owned the database. In every test of a switchover that was a superuser.

**Fix.** The switchover takes `public` over too, unless the database's owner has Tidemark's rights. The promotion on the way back returns it.
The promotion's advice now has `ALTER SCHEMA public OWNER TO` Tidemark's role as well.

**Test.** `SwitchoverTest.aDatabaseOfAnOrdinaryRoleSwitchesOverAndBackWithItsTypesInSchemaPublic`.
