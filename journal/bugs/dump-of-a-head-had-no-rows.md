# `pg_dump` of a head, or with a wide pattern, exited with 0 and had no rows

Fixed. Wrong answer.

**Found by.** A tester of the fix for [a dump of a table](dump-of-a-table-had-no-rows.md).

**How it showed.** `pg_dump -t` on a head failed, and advised dumping the whole database. That succeeded, without a replicated row. On a single server, so did a pattern that also matched one of
Tidemark's own tables, as `-t '*.a*'`, and `-t` of a table whose name a placeholder had.

**Cause.** A dump was let through once it had locked any table of `tidemark_data`. Placeholders did not have the trigger that makes it fail.

**Fix.** It has to have locked all of them, and on a head no dump that has a replicated table is let through. Placeholders have the trigger.

**Cost.** A head's backup, also by `pg_dumpall`, needs `tidemark.allow_partial_dump`. So does a dump that has views and leaves out some of the storage with `-T`. The layout changed.

**Test.** `PartialDumpTest`
