# A stranger's advisory lock made a table's updates fail

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** Any role could hold the advisory lock by which `DROP INDEX CONCURRENTLY` asks Tidemark to unpublish a table. The table stayed published without its replica identity,
so PostgreSQL refused its updates until the command had ended.

**Cause.** The request had one key for each table.

**Fix.** It takes the first free one of 65,536 keys. To hold them all takes several times the lock table of a server with the default settings.

**Cost.** None.

**Test.** `HostileDdlTest.aStrangersAdvisoryLockSilencesNoRequestToUnpublish`
