# A table that was made while its schema joined the selection was unknown

Fixed. Wrong answer.

**Found by.** Known at format 6. The promise check at that format found it too.

**How it showed.** One transaction creates a table in a schema that is not selected, while another renames that schema into `include`.
After both had committed, the table gave 42P01 and not 40001, until the next comparison.

**Cause.** The creator's trigger judges the table by the old name, and the renamer's cannot see the table.

**Fix.** Capture [looks at the catalogs](ddl-without-a-trigger-shows-half-a-transaction.md) before it passes on a commit, and adds a table that no trigger has described as closed.

**Cost.** None beyond that fix's.

**Test.** `UnreportedDdlTest.aTableThatIsMadeWhileItsSchemaJoinsExists`
