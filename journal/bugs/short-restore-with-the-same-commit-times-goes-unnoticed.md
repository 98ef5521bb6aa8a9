# A very short restore of the source went unnoticed if its commits had the same LSNs and times

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The source was restored to an image that lacked only the last few seconds of WAL, or 64 kB if it was idle. Its new WAL had a commit that ended where the
lost one did, and the clock gave it the same microsecond. The replica followed, with rows that the source no longer had.

**Cause.** The source's limit on reading lies that far ahead of capture. Within it, commits were known only by their LSNs and times.

**Fix.** A second [note](../../docs/operating/source.md#notes-on-the-source), `commit_limit`, has no margin: it is an LSN that the WAL had reached before the note was written. Capture holds each commit
for a look at the catalogs anyway, and now raises the note first (`CatalogWatch`). An image that lacks a commit which was passed on therefore has a note below it, and a new connection
compares the two (`PostgresWal`). WAL without commits needs no such note, so an idle source is not written to. A digest of the rows was not needed.

**Cost.** One synchronous, local commit on the source for each look that passes commits on: never more than one for each of the users' commits, and at most about 300 a second. Each takes a
transaction id. The lag grows by that commit's flush and three round trips. In three alternating runs of 8 s at 500 transactions a second, on a machine that was overloaded by other work,
p50 was 51, 18 and 11 ms before, and 86, 23 and 23 ms after; p99 was 180, 60 and 21 ms, and 229, 57 and 59 ms. The bank's rate was not measured.

**Since then** the note [follows the commits, and a digest covers the gap](../one-way.md).

**Test.** `SourceRestoreTest.aRestoreStopsItThoughAnotherCommitHasTheSameLsnAndTime`.
