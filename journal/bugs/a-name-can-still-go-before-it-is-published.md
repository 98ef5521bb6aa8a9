# In three rare changes a table is denied before its drop or rename is published

Open. Wrong answer.

**Found by.** Known from [the forms that were mended](column-was-denied-before-its-drop-was-published.md).

**How it showed.** A reader gets 42P01 or 42809, and not 40001, in the moment before the change is published:
- for a table whose name a new type takes;
- for the parents beyond a fifteenth of the lock table (426 by default) that one statement drops or renames (read, not run);
- after an initial sync, for a table that was renamed out of `include` or into `exclude` just after the snapshot (read, not run).

No row is wrong, and the same error is right a moment later.

**Cause.** A placeholder is a view, which shares its name space with types, and takes locks. The selection of tables goes by their latest names.

**What was tried.** Nothing was built. For an enum or a domain, a superuser could rename the placeholder's row type in `pg_type` and keep the view, but a dump that is taken meanwhile could not be restored. A composite type needs the name in `pg_class` too.

**How to avoid it.** After such a change on the source, take the error for what it will be a moment later.

**Test.** `table_is_denied_early_when_a_type_takes_its_name` in [it/known-issues](../../it/known-issues), expected to fail.
