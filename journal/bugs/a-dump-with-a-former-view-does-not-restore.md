# A dump with a former view does not restore

Open. Lost data.

**Found by.** A tester of the fixes for a head's casts, who restored a dump of a promoted head.

**How it showed.** A user's view on the replica reads a table, and the source drops a column of that table. `pg_dump` of the replica succeeds, but the restore says `relation "tidemark_retired_views.former_…" does not exist`.
With `ON_ERROR_STOP` it ends there. Otherwise it leaves out the users' views and materialized views on that table, and their tables with a column of its row type, rows and all.
That happens on a head and on a single server, before and after a promotion. The source's tables keep their rows, and the dumped database loses nothing.

**Cause.** Such objects stay on [a former view](../../docs/schema-changes.md#your-own-views), which passes itself to `still_permitted()` as a `regclass` constant (`former-definition.sql`). A dump creates it in one statement, before that name exists.

**What was tried.** Nothing: it was found too late. The view could pass its name as text, for the function to look up in `pg_class`.

**How to avoid it.** Back up by files. Or drop those objects and create them again before the dump. After a promotion, drop the views in `tidemark_retired_views` too.

**Test.** `dump_with_a_former_view_does_not_restore` in [it/known-issues](../../it/known-issues), expected to fail.
