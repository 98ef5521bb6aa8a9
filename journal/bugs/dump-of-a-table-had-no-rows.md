# `pg_dump` of a replica's table exited with 0, and had no rows

Fixed. Wrong answer.

**Found by.** A reading of the documents at format 6.

**How it showed.** `pg_dump -t` and `-n` of the replica wrote the views' definitions, and said nothing.

**Cause.** Each table is a view, of which `pg_dump` writes no rows. It cannot be an ordinary table, which could not show the consistent LSN.

**Fix.** Such a dump fails, and names the ways to export. `pg_dump` prints the triggers of each view that it dumps, also with `--data-only`, and that runs the output function of
their constants. So each view has a trigger that never fires, with a constant whose output function raises unless `pg_dump` has locked some of Tidemark's storage (`partial-dump.sql`).
Only C can return `cstring`, so the function returns `name`, and is entered in `pg_type` by an `UPDATE`. That takes [a superuser](only-and-pg-dump-treat-a-table-as-a-view.md).

**Cost.** A dump that has a replicated table and none of the storage fails also with `--schema-only`, and also if it was meant for a user's own tables in that schema, which now need `-t` or `-T`.
The server cannot tell those apart, so the error names a setting that lets such a dump through, `tidemark.allow_partial_dump`. Each view has a trigger `_tm_dump`. The layout changed.

**Test.** `PartialDumpTest`
