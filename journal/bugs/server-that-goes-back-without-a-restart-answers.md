# A server that goes back without a restart answers with an old state

Open. Wrong answer.

**How it showed.** The replica's database was renamed away, and a clone took its place and was fed. Then the original got its name back.
It answered at its old LSN. A virtual machine that returns to a snapshot with its memory does the same.

**Cause.** The row of `tidemark.serving` is the database's own, and the server has not restarted. Nothing inside it says that readers have
seen more elsewhere.

**What was tried.** The row now [names its database](restored-database-answered-with-an-old-state.md), which covers dumps and clones. A gate
that has seen more closes such a server as soon as it connects. Until then, and under a gate that has started since, the server answers. The version
of the `pg_database` row would show a rename, but any `GRANT CONNECT` would then close the replica too. Only a lease can cover a machine's snapshot, and
with one a single server would stop answering whenever Tidemark is down.

**How to avoid it.** Restart PostgreSQL before readers reach a database or machine that was set aside, or run `DELETE FROM tidemark.serving` in it.

**Test.** `database_that_gets_its_name_back_answers_with_less` in `it/known-issues`.
