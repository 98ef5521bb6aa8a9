# A head that was restored from a dump computed conditions in the shards' time zone

Fixed. Wrong answer.

**Found by.** A tester of the fix for [conditions in the shards' time zone](shards-computed-a-condition-in-their-own-time-zone.md).

**How it showed.** A reader in Berlin counted 720 rows by `age()`, where the source and the head before its dump gave 1,418.

**Cause.** The functions were labelled `STABLE` only at the installation, and no dump has the rows of `pg_catalog`.

**Fix.** The labels are checked at each connection that may open the head.

**Cost.** One more statement then.

**Test.** `ForeignScansTest.aConditionFollowsTheReadersSettings`
