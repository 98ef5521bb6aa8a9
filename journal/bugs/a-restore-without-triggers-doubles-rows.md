# A restore with `--disable-triggers` into a filled replica doubles rows

Open. Wrong answer.

**How it showed.** A superuser restores a dump of the data alone into a replica that has its rows. A table without a key shows each row twice. Nor does a
promotion of a restored copy that no gate has seen notice a table that the restore has left empty.

**Cause.** It is [a trigger that refuses a restore](restore-into-a-filled-database-doubles-rows.md), and that option turns it off.

**What was tried.** The trigger, which stops every other restore. Nothing has been built for this one.

**How to avoid it.** Restore only into a new, empty database, and run `verify` afterwards.

**Test.** `restore_without_triggers_doubles_rows` in [it/known-issues](../../it/known-issues), expected to fail.
