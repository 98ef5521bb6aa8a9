# After a move of the database, capture tried for ever and named no remedy

Fixed. Status.

**Found by.** The review of the code at format 6.

**How it showed.** With a backlog from before `ALTER DATABASE ... SET TABLESPACE`, the status said only "could not map filenumber".

**Cause.** PostgreSQL cannot decode WAL from before the move, and its error was taken for one that passes.

**Fix.** `SlotProblems.checkDecodable` names the cause and `resync --all`, which recovers. Tidemark does not run that unasked: the replica is still readable.

**Cost.** None.

**Test.** `UnfitSourceTest.walFromBeforeAMoveOfTheDatabaseNamesTheRemedy`
