# A table that is made while its schema joins the selection is unknown

Open. Wrong answer.

**How it showed.** One transaction creates a table in a schema that is not selected, while another renames that schema into `include`.
After both have committed, the table gives 42P01 and not 40001, until the next comparison.

**Cause.** The creator's trigger judges the table by the old name, and the renamer's cannot see the table. Neither waits for the other,
except on releases whose `ALTER SCHEMA ... RENAME` locks the schema, as 15.20's does.

**What was tried.** The renamer now outlines the tables that others have [only locked](a-locked-partition-did-not-join-the-selection.md).
For a new one it sees a lock, but no name to close. The creator would have to describe every unselected table, and capture to keep those
until all older transactions have ended, which would put the names and columns of excluded tables on the replica. That was not built.

**How to avoid it.** Do not rename a schema into the selection while tables are being created in it.

**Test.** `table_made_while_its_schema_joins_the_selection` in `it/known-issues`.
