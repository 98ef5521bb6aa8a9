# `ONLY` in a function behind a view shows the children's rows, and `pg_dump` of a table has no rows

Open. Wrong answer.

**How it showed.** `FROM ONLY parent` in the body of a `LANGUAGE sql` function that a view on the replica calls has the children's rows. `pg_dump -t` and `-n` of the
replica exit with 0 and dump no rows.

**Cause.** Each table is a view. PostgreSQL ignores `ONLY` on a view, and dumps only a view's definition.

**What was tried.** [A check of the statement's text](only-showed-the-childrens-rows.md) refuses `ONLY` elsewhere. It was run on such a function too,
and does not see it: the planner inlines the body, and the statement does not name it. Nor does it see a view of a user's that a change of columns has
left on a former view.

**Why no fix is possible** for `pg_dump`. It dumps rows only of ordinary tables, and reads those with `COPY`, which runs no query of ours. An ordinary
table cannot show the consistent LSN while channels commit apart, since its replaced rows must be kept elsewhere and its two bounds would show in
`SELECT *`. Of a view `pg_dump` runs nothing that could raise an error.

**How to avoid it.** Write such a function in PL/pgSQL, or leave the children out by a condition. Export with `COPY (TABLE t) TO`.

**Test.** `only_behind_a_view_shows_the_children`, `dump_of_the_replica_has_no_rows` in [it/known-issues](../../it/known-issues), expected to fail.
