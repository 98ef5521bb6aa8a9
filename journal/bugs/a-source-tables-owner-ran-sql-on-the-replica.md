# The owner of a source's table ran SQL of its choice on the replica

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** An ordinary role renamed an index to and fro while another session altered the table. Within a hundred commands the replica had run
`CREATE ROLE ... SUPERUSER`, which stood in a literal of the index's predicate. An innocent rename could make the replica leave an index out.

**Cause.** The head of `pg_get_indexdef`'s text was cut off by a length that came from a second look at the names. `ALTER INDEX ... RENAME` and
`ALTER SCHEMA ... RENAME` do not lock the table, so the two could differ, and the rest then began inside a name or a literal. The definitions for a promotion were cut in the same way.

**Fix.** Both cut at the first `USING` outside quotes in the printed text itself.

**Cost.** None.

**Test.** `HostileDdlTest.aRenameDuringADescriptionTurnsNoLiteralIntoSql` and `aRenameDuringAReadingOfDefinitionsTurnsNoLiteralIntoSql`
