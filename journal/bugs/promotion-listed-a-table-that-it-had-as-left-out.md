# A promotion listed a table that it had as left out

Fixed. Status.

**Found by.** The promise check.

**How it showed.** At the end of the timetable `known` of `it/promise-check`, `promote --source-lost` listed a table as not replicated. The
promoted database had that table, with all its rows.

**Cause.** The table had been dropped and created again after the definitions were last read, so the reading knew it by another OID.

**Fix.** A table is not listed if the promoted database has one of its name. The new one is named among those that differ from the reading.

**Cost.** None.

**Test.** `LastRevokeTest.aTableThatWasMadeAgainIsNotListedAsMissing`
