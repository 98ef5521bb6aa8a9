# Without a superuser `pg_dump` of a table has no rows

Open. Wrong answer.

**Found by.** A reading of the documents at the start of this round.

**How it showed.** Where Tidemark's role on the replica is no superuser, `pg_dump -t` and `-n` exit with 0 and dump no rows. So they do in a database that was restored from a dump, until
Tidemark next makes a view there.

**Cause.** Each table is a view. PostgreSQL dumps only a view's definition.

**What was tried.** [An output function](dump-of-a-table-had-no-rows.md) makes such a dump fail. It is the only code of ours that `pg_dump` runs for a view, and only a superuser can give
a type one. What this entry had about `ONLY` [is fixed](only-was-missed-after-a-quote.md).

**How to avoid it.** Export with `COPY (TABLE t) TO`.

**Test.** `dump_of_a_plain_roles_replica_has_no_rows` in [it/known-issues](../../it/known-issues), expected to fail.
