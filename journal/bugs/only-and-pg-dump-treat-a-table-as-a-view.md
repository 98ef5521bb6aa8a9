# `FROM ONLY` shows the children's rows, and `pg_dump` of a table has no rows

Open. Wrong answer.

**How it showed.** `FROM ONLY parent` on the replica has its children's rows. `pg_dump -t` and `-n` of the replica exit with 0 and dump no
rows.

**Cause.** Each table is a view. PostgreSQL ignores `ONLY` on a view, and dumps only a view's definition.

**What was tried.** No fix is known within this layout. The view's query cannot see that `ONLY` was written, and `pg_dump` runs nothing of a
view that could raise an error. Only a relation of another kind would do, and `pg_dump` skips the rows of a foreign table too.

**How to avoid it.** Leave the children out by a condition. Export with `COPY (TABLE t) TO`.

**Test.** `only_shows_the_children`, `dump_of_the_replica_has_no_rows` in [it/known-issues](../../it/known-issues), expected to fail.
