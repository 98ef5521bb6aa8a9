# Without a superuser, and after a restore, `pg_dump` of a table had no rows

Fixed. Wrong answer.

**Found by.** A reading of the documents.

**How it showed.** Where Tidemark's role on the replica was no superuser, `pg_dump -t` and `-n` exited with 0 and dumped no rows. So they did in a database that was restored from a dump, and for the existing
tables after the role had been made a superuser.

**Cause.** Each table is a view, of which PostgreSQL dumps only the definition. [The guard](dump-of-a-table-had-no-rows.md) is an output function that only a superuser can set, and that no dump carries.
It was set only when a view was made.

**Fix.** A role that is no superuser is refused, unless the operator names `plain-role` in `accept`. A restore's last step sets the function again (`arm_dump_guard()`), and so does each connection of a gate.
That connection also installs whatever else takes a superuser and is missing: each view's trigger, the event triggers and the cheap comparison (`missing-guards.sql`).

**Cost.** With `plain-role` accepted, such a dump still has no rows. So has one of a database that a role without superuser rights has restored, or of a restored head, until Tidemark has connected.

**Test.** `PartialDumpTest.soItDoesOnceTheRoleIsASuperuserAndAfterARestore`
