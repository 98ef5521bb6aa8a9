# A superuser can still use sequences and large objects on the old source after a planned promotion

Open. Lost data.

**Found by.** Developers or testers of this round's fixes; which of them was not recorded.

**How it showed.** A superuser overrides the read-only default of the old source, and takes a value of a sequence. The promoted database gives that value again. Large objects, which no promotion carries, can be changed too. `EXPLAIN ANALYZE CREATE TABLE AS` fires no event trigger, and so makes a table with rows.
After `destroy`, or if Tidemark's role on the source is no superuser, so can every table, by a superuser or a member of that role.

**Cause.** PostgreSQL has no read-only mode that a superuser cannot turn off.

**What was tried.** [Writes to tables](superuser-can-write-on-the-old-source.md) and [DDL](superuser-could-run-ddl-on-the-old-source.md) are refused now, until somebody removes a guard on purpose or poses as Tidemark.
The same guards were tried on the rest. PostgreSQL refuses a trigger or a statistics object on a sequence. It takes a trigger on `pg_largeobject_metadata` under `allow_system_table_mods`, and never fires it.
`nextval` evaluates nothing that can be installed, and checks no privilege for a superuser. Lowering each sequence's `MAXVALUE` would stop it, but also on a source whose stop has been lifted, and in every dump.

Against the table under `EXPLAIN ANALYZE`, [two guards were tried](../experiments/attempts/superuser-can-still-change-the-old-source.sql) on PostgreSQL 18. `default_tablespace = pg_global` on the database refuses it, unless the statement names a tablespace.
But a setting cannot depend on the stop: on a source that is opened again by resetting its read-only default, as the guards' hint says, every `CREATE TABLE` and `CREATE INDEX` failed. A login trigger can make that setting only during the stop, but needs 17,
and a pooler's `DISCARD ALL` took it away. Neither was kept.

A role that is no superuser cannot put guards there: a superuser's statement would run its function. The report warns in that case, and the promotion only watches the source for some seconds; beside a login trigger it watches up to five times, so a
writer that pauses is missed more easily. Keeping the guards through `destroy` was built, and undone: it broke the promise that `destroy` leaves nothing.

**Cost.** None, since nothing was kept.

**How to avoid it.** Do not let applications connect as a superuser, or as Tidemark's role. After `destroy`, shut the old source down.

**Test.** `superuser_uses_a_sequence_on_the_old_source` and `superuser_makes_a_table_under_explain_on_the_old_source` in `it/known-issues/commands.py`
