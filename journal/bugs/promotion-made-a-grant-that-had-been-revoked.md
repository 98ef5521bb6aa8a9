# After a lost source, a promotion made a grant that had been revoked

Fixed. Security.

**Found by.** Known at format 6. The review of the code and the promise check at that format found it too.

**How it showed.** The source ran `REVOKE`, wrote a row, and was lost. The promoted database had the row and the grant.

**Cause.** Definitions are read outside the WAL, and so was the mark that a reading is out of date. The grants were made however old they
were.

**Fix.** The replica now learns of every DDL transaction through the queues, in order with the rows: the event trigger announces it, the
transaction's `End` carries its id, and the catalog keeps the last 16 (`definers`). A reading carries the snapshot that it was taken in,
since no LSN says what was visible. If that misses one of them, the grants and `SECURITY DEFINER` are listed and wait for `promote
--accept-old-grants`. With no DDL in the last moments it takes one command, as before. The lost DDL itself cannot be recovered, and owners
are still set as they were last read, because users' code has to run as them.

**Cost.** DDL that changes no table, such as `GRANT` or `CREATE FUNCTION`, now costs one barrier for each transaction, and every DDL
transaction one more catalog version. The catalog gains `definers`, `End` gains `definer`, `tidemark.definitions` gains `snapshot`, and
there is a new message `DefinitionsChanged`.

**Test.** `LastRevokeTest`, `DefinitionChoiceTest.aReadingHasAllDdlOnlyIfItsSnapshotSawEveryTransactionThatRanSome`
