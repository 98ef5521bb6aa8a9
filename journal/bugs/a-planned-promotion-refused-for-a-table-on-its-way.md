# A planned promotion refused for a table that was on its way

Fixed. Status.

**Found by.** The promise check.

**How it showed.** Under DDL, `promote` said that a table "was not replicated", and printed an `accept` line that would do without it. The table was
selected, and had been created a moment before. An operator who copied that line allowed the loss of a table that the replica was about to have.

**Cause.** Before it stops the source, the command held the source's present definitions against the replica's catalog, which is always a little older.
A table or column that had just been renamed could be refused in the same way.

**Fix.** That early check counts a table only if the selection leaves it out, or if the replica's own stored definitions have it and its catalog does not.
The check after the source has been closed, which decides, is unchanged.

**Cost.** One more reading of the stored definitions.

**Test.** `ContentsTest.ddlThatHasYetToArriveIsNoDifference`
