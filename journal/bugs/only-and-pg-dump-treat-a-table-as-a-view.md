# Without a superuser `pg_dump` of a table has no rows, and `ONLY` behind an operator can show the children's rows

Open. Wrong answer.

**How it showed.** Where Tidemark's role on the replica is no superuser, `pg_dump -t` and `-n` exit with 0 and dump no rows. So they do in a database that was restored from a dump, until
Tidemark next makes a view there. And `FROM ONLY parent` has the children's rows in a `LANGUAGE sql` function that is not on the reader's search path, and is called through an operator, a cast or an aggregate.

**Cause.** Each table is a view. PostgreSQL ignores `ONLY` on a view, and dumps only a view's definition.

**What was tried.** [An output function](dump-of-a-table-had-no-rows.md) makes such a dump fail. It is the only code of ours that `pg_dump` runs for a view, and only a superuser can give
a type one. [A check of the text](only-behind-a-view-showed-the-childrens-rows.md) refuses `ONLY` elsewhere. Of a running function it learns only the name, without the schema. If it read every function of that
name, any role could have other roles' queries refused.

**How to avoid it.** Export with `COPY (TABLE t) TO`. Write such a function in PL/pgSQL, or leave the children out by a condition.

**Test.** `only_behind_an_operator_shows_the_children`, `dump_of_a_plain_roles_replica_has_no_rows` in [it/known-issues](../../it/known-issues), expected to fail.
