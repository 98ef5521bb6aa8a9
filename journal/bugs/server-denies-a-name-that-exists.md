# A server denies a table or column that exists

Open. Wrong answer.

**Found by.** Known before this round. The promise check at its start found it too.

**How it showed.** A reader gets 42P01, 3F000 or 42703, and not 40001, for a name that exists at the consistent LSN:
- on a head or single server with an empty or old disk, or a head that is cut off or full, until Tidemark has reached it;
- for the tables of one change beyond those for which the lock table has room (426 by default), in the moment before their drop is published;
- for a closed table whose [placeholder](table-whose-rename-fails-is-denied.md) the server rejects too, as an event trigger can;
- while a shard's copy is rebuilt, for a reader who has set `postgres_fdw.application_name` and [is not recognized there](renamed-session-of-a-head-outlasted-a-rebuild.md) (read, not run);
- on a head, in a session that has read a copy before somebody drops its views, as `pg_restore --clean` does (read, not run);
- on a head whose schema is ahead of its LSN, from when a new gate takes it over until the next publish, since that gate knows only the catalogs that the copies are at (read, not run);
- after an initial sync, for a table that was renamed out of `include` or into `exclude` just after the snapshot, until that rename is published (read, not run);
- for a column, in the moment before its drop or rename is published;
- in a snapshot that is older than a published drop or rename, and for the old name of a table that a new type has taken.

**Cause.** PostgreSQL looks names up before any of Tidemark's SQL runs, and in its latest catalog, whatever the reader's snapshot.

**What was tried.** A [restore of a shard](head-denied-a-table-while-its-shard-was-restored.md) now lets the head in only after the views. Placeholders cover [a table's name on a single server](table-was-denied-before-its-drop-was-published.md) and
[a head that is emptied during a full resync](emptied-head-denied-tables-during-a-full-resync.md). For a column, a placeholder with the old columns was
built, which the publishing transaction swaps for the new view ([the patch](../experiments/attempts/server-denies-a-name-that-exists.patch)). It gave 40001 in that moment. But whatever
else uses the name then gets the placeholder too: a `REVOKE` was silently lost, and after a `CREATE VIEW` on it the table gave 42P01 although it had been
published. That is worse than an error that comes a moment early, so it was not kept.

**Why no fix is possible** for an empty or old disk: the error is raised by the parser of a database in which Tidemark has had no chance to create anything.
Nor for an old snapshot: one name would have to be there for it, and be gone for a newer one, in a catalog that both read as of now.

**How to avoid it.** Begin with `SELECT tidemark.consistent_lsn()`, which fails on a server that is empty, old or cut off. After a drop or rename on
the source, take such an error for what it will be a moment later.

**Test.** `emptied_replica_denies_a_table` and `column_is_denied_before_its_drop_is_published` in `it/known-issues`.
