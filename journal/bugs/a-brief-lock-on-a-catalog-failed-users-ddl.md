# A brief lock on a system catalog failed users' DDL

Fixed. Harm to the source.

**Found by.** A review of [the definitions that travel with their commit](../definitions-with-the-commit.md), before their release.

**How it showed.** While `pg_attribute` or `pg_proc` was locked for 20 ms at a time, as when autovacuum truncates a catalog, 42 of 480 commands on the source failed with 55P03.

**Cause.** The lock timeout of 1 ms was set on the whole function that prints the definitions. So it also held while the report was written, where no error may be caught.

**Fix.** Only the blocks that catch errors set it. The rest has the 200 ms that the event trigger has elsewhere.

**Cost.** Three `SET LOCAL` for each command. None of 440 commands failed under the same locks.

**Test.** `ReportedDefinitionsTest.writingTheReportDoesNotFailTheCommandAtTheShortLockTimeout`
