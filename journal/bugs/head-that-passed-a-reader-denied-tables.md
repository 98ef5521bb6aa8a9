# A head that had passed a reader denied tables and values, or showed a user's table

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** While a head [keeps its schema for a reader that cannot be terminated](read-on-a-frozen-copy-stops-the-site.md):

- A table that got its old form back, as after a resync, raised 42P01. If no other table had changed, that outlasted the reader.
- A user's table on the head answered for a new table of that name.
- A row with a new label of an enum raised 22P02.
- Beyond the tables of one step of a schema change, and between two steps, new tables and columns were denied.
- A change to a table with heirs stopped the site.

**Cause.** Only tables that differed got a placeholder, and only so many, but a view stayed hidden. Nothing was displaced. A new label is no change in the
direction that was compared. A table with heirs is listed twice, and was hidden twice.

**Fix.** A table whose view is hidden stays closed, and so does one whose type has grown. A user's relation is renamed as in any other change. A step
makes the placeholders again. If not every name can be kept, the head does not go on.

**Cost.** [The site then waits](many-changes-behind-a-frozen-read-stop-the-site.md). The head's layout has changed.

**Test.** `OneMachineTest.aHeadThatPassesAReaderDeniesNoNameOrValueAndLosesNoRevoke`, `aHeadPassesAReaderOnlyAsFarAsItCanKeepEveryName`
