# A table that the trigger could not describe took an excluded name on the replica

Fixed. Wrong answer.

**Found by.** A tester of the fix for [a rename that was lost](a-rename-was-lost-when-the-description-failed.md).

**How it showed.** An ordinary role made the description fail, and moved its table to an excluded name. The replica's own table of that name was set aside, and gave 42P01 from then on.

**Cause.** That fix reported the new name whether or not it was selected.

**Fix.** Only a selected name is reported.

**Cost.** None.

**Test.** `TriggerReportsTest.aTableThatCannotBeDescribedTakesNoExcludedName`
