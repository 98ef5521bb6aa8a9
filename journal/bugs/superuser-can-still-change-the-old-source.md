# A superuser can still commit DDL on the old source after a planned promotion

Open. Lost data.

**How it showed.** A superuser overrides the read-only default of the old source, and creates a table with rows. They are not in the promoted database. Sequences and large objects can be changed too.
After `destroy`, or if Tidemark's role on the source is no superuser, so can every table, by a superuser or a member of that role.

**Cause.** PostgreSQL has no read-only mode that a superuser cannot turn off.

**What was tried.** [Triggers on all tables](superuser-can-write-on-the-old-source.md) now stop the usual writes. Sequences and large objects have no triggers, and a superuser can disable any trigger, so no fence
inside the database is complete. A role that is no superuser cannot put such triggers there: a superuser's statement would run its function. The report warns in that case. Keeping the triggers through `destroy` was built, and undone: it broke the promise that `destroy` leaves nothing.

**How to avoid it.** Do not let applications connect as a superuser, or as Tidemark's role. After `destroy`, shut the old source down.

**Test.** `superuser_creates_a_table_on_the_old_source` in `it/known-issues/commands.py`
