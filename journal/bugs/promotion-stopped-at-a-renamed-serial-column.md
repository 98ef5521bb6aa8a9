# After a lost source, a promotion could not get past a serial column that had just been renamed or dropped

Fixed. Stop.

**Found by.** A developer, while fixing [the definitions of renamed columns](promotion-bound-definitions-to-a-columns-namesake.md).

**How it showed.** `promote --source-lost` failed behind the fence with `column "id" does not exist`, so the replica took no writes.

**Cause.** The furthest value of a sequence was looked for in its columns by the names and types of the reading.

**Fix.** The columns are found by their numbers, with the names and types of the final LSN (`PromotedTables.usesOf`).

**Cost.** None.

**Test.** `LastRevokeTest.soDoTheOtherDefinitionsThoughNewColumnsTakeTheOldNames` and `aDroppedColumnPassesNothingToItsNamesake`
