# A reader's own search goes by the replica's built-in dictionary

Open. Wrong answer.

**Found by.** An independent check of the limits that the project's notes admit. It is what [the fix for carried views](text-search-goes-by-the-replicas-dictionaries.md) has left.

**How it showed.** A superuser had taken the stop words from the source's `english_stem`. A query with `to_tsvector('english', ...)` found "the" there, and not on the replica.

**Cause.** Such a search calls nothing that Tidemark has made.

**What is fixed.** From the commit that makes them differ, the guard gives 55000 to a statement that reads a table and may search text (`unlike-text-search.sql`). It goes by the words of the statement, and of the views,
routines, operators, policies, prepared statements and cursors that it names. The status and `tidemark.not_carried` say so, and `check` compares every server with the source, also before the first sync.
That costs each read one more empty table to look at, and while they differ a scan of `pg_class` and `pg_proc`. `ReplacedObjectsTest.aReadersOwnSearchIsRefusedUntilTheReplicaHasTheSourcesDictionary` shows it.

On real tables the extension asks before any function that uses a dictionary, and the indexes that do are built again once the dictionaries agree (`guard_routines.c`, `PlannersTrustTest`).

**What is left,** on row versions. A statement that reads no table runs no guard. By reading, a head that has been altered like the source sends a search to shards that have not; only `check` names those.

**What was designed, and not built.**
- Altering the replica's dictionary. A sync builds the replica's indexes before any definition is carried, so one on `to_tsvector()` would keep the old words. Shards follow no definitions.
- Refusing every reader. That stops the whole site for what most queries do not use, and leaves the same statements unguarded.
- Revoking the built-in functions. That holds no superuser, needs one, and gives an error that names no cause.

**How to avoid it.** Alter the dictionary or configuration on every server of the replica too, and rebuild such indexes.

**Test.** `reader_searches_text_by_another_dictionary` in [it/known-issues](../../it/known-issues), expected to fail.
