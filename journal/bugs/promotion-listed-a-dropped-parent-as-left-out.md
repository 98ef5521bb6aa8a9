# After a lost source, the report listed a dropped partitioned table as left out

Fixed. Status.

**Found by.** A tester of the fix for [other dropped tables](promotion-called-a-dropped-table-not-replicated.md).

**How it showed.** It was dropped just before the source was lost. The list said that it "was not replicated, or has been dropped".

**Cause.** Only its partitions are in a publication.

**Fix.** It counts as published if a partition below it was, and is named in the note on dropped tables (`PromotedTables.dropped`).

**Cost.** None. One that had no partition is listed as before.

**Test.** `LastRevokeTest.norIsADroppedParent`
