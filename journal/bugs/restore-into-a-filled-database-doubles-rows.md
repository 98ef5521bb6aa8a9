# A restore into a database that Tidemark has filled doubles rows

Open. Wrong answer.

**How it showed.** Rows from a dump were restored into a replica that already had its tables. The restore reported that they exist, and went on. A table without
a key then showed each row twice. That happens if Tidemark finds the new, empty database before the restore has begun. A restore that fails to load a table and goes on
leaves it empty in the same way.

**Cause.** Tidemark does not notice what a superuser writes into its storage, or leaves out of it.

**What was tried.** A restore that begins first is [waited for](half-restored-database-was-opened.md). Nothing in an empty database says that one is to come. A
trigger on every table of the storage could refuse other writers, but apply would fire it too, and it would not notice rows that are missing. It was not built.

**How to avoid it.** Stop Tidemark before you create the database, and restore with `--exit-on-error`. `tidemark verify` finds the damage, and `resync` mends it.

**Test.** `restore_into_a_filled_database_doubles_rows` in `it/known-issues`.
