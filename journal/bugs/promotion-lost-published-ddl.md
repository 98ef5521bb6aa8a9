# After a lost source, a promotion lacked DDL that had been published

Fixed. Lost data.

**Found by.** A review of the known issues, which reproduced it.

**How it showed.** A function was replaced and a check was added, the replica published both commits, and the source was lost. In the promoted database the old body answered, and the check was gone.
The report said only that the definitions were out of date.

**Cause.** Only tables, columns and indexes came through the WAL. All else was read from the source afterwards, by a connection that nothing waited for.

**Fix.** The event trigger prints the definitions of the objects that a command has changed (`report-definitions.sql`). They reach each copy with that commit, and a promotion adds those up to its final LSN
to the last reading (`DefinitionReplay`). [The design](../definitions-with-the-commit.md) has the options.

**Cost.** DDL takes longer on the source, and writes more WAL; the design has the figures. No commit waits. A command that [cannot print all that it has changed](ddl-that-cannot-be-printed-holds-back-the-grants.md) says so.

**Test.** `LastRevokeTest.publishedDdlIsInThePromotedDatabase`, `ReportedDefinitionsTest`
