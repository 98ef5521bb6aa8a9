# The physical decoder skipped a backlog's rows after the database had moved

Fixed. Lost data.

**Found by.** The review of the code at format 6.

**How it showed.** After `ALTER DATABASE ... SET TABLESPACE` during a backlog, a posting arrived without its hold, for good.

**Cause.** The move renames every file of the default tablespace, and changes no watched catalog. So the scan found no change of the layouts, and
the old files counted as those of unpublished tables.

**Fix.** A record of the resource manager `Database` that names our database is a change of the layouts. What lies before it is left to the walsender.

**Cost.** The walsender cannot decode those rows either, so [capture stops](database-move-named-no-remedy.md) and asks for a resync.

**Test.** `WalDecoderStartTest.theLayoutsDoNotHoldBeforeAMoveOfTheDatabase`
