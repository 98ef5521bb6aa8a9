# A dump with a former view does not restore

Fixed. Lost data.

**Found by.** A tester of the fixes for a head's casts, who restored a dump of a promoted head.

**How it showed.** A user's view on the replica reads a table, and the source drops a column of that table. `pg_dump` of the replica succeeds, but the restore says `relation "tidemark_retired_views.former_…" does not exist`.
With `ON_ERROR_STOP` it ends there. Otherwise it leaves out the users' views and materialized views on that table, and their tables with a column of its row type, rows and all.
That happens on a head and on a single server, before and after a promotion. The source's tables keep their rows, and the dumped database loses nothing.

**Cause.** Such objects stay on [a former view](../../docs/reading/own-objects.md#when-the-source-changes), which passes itself to `still_permitted()` as a `regclass` constant (`former-definition.sql`). A dump creates it in one statement, before that name exists.

**Fix.** The view passes its name, which the function looks up in `pg_class`.

**Cost.** A snapshot from before the column's drop gets 40001 from such a view.

**Test.** `PartialDumpTest.aWholeDumpWithAFormerViewCanBeRestored`
