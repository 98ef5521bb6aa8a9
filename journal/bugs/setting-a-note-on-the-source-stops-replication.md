# Resetting Tidemark's sequences on the source stopped replication

Fixed. Stall.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A member of `pg_write_all_data` set `read_limit` to 1, as a script that resets every sequence would. Capture stopped with
"the source has lost WAL that Tidemark had already read". Nothing wrong was published.

**Cause.** That role may set any sequence, and a [note](../../docs/operating/source.md#notes-on-the-source) that has fallen was taken for the sign of a restore.

**Fix.** No image of the source has a note from before the initial sync. Capture raises such a note again, if the server has not restarted since its WAL was last accepted and the commits
are the same. [Otherwise it still stops](note-that-is-reset-before-a-restart-stops-replication.md).

**Cost.** None.

**Test.** `SourceRestoreTest.notesThatAreResetAreNotTakenForARestore`.
