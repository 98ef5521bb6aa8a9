# A stranger's schema in the place of a dropped one was called with Tidemark's rights

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** After an administrator had dropped Tidemark's schema by hand, a role with `CREATE` on the database could make one of that name, and become a superuser.
It had as long as the node ran.

**Cause.** Reading the WAL stopped, but the comparison of the catalogs and the resyncs were tried again for ever, and called the functions by name.

**Fix.** Before each such statement, they check that an event trigger calls a function of that schema, which no ordinary role can arrange. [A race was left](a-stranger-can-replace-a-schema-that-is-dropped-by-hand.md).

**Cost.** Five more small queries a second on the source.

**Test.** `SourceEscalationTest.aSchemaInThePlaceOfADroppedOneIsNotCalled`
