# A promotion lacked a view whose table or function had been renamed beside a lock

Fixed. Lost data.

**Found by.** The design of [the definitions that travel with their commit](../definitions-with-the-commit.md).

**How it showed.** A table was renamed while another table of a view on it was locked exclusively, and the source was lost before that lock ended. `promote --source-lost` left the view out, and withheld all grants.

**Cause.** Printing a view takes a share lock on each of its tables, for which a user's command must not wait.

**Fix.** A command that renames does nothing else. So if its report shows one new name of a relation, a column, a routine or a type, a view that it could not print differs only in that.
The view is made from its last text, in a transaction that gives those their former names and then their present ones (`FormerNames`). PostgreSQL binds the names, so names that were exchanged, or taken by a new table, come out right.

**What was rejected.** Replacing the name in the text: the same word may be an alias or another table's column, and an earlier design had a dozen bugs from that.

**What went wrong.** An independent test found that the first version could bind the view to the wrong column, with exit code 0. A reading that passes over the locked view has the table's new names beside the view's old text,
and those were taken for the former ones. Now only an exact reading gives former names.
To fall back on the last exact one would drop what the later ones saw of commands that fire no trigger. So the reports are replayed on both, and only the former names are taken from the earlier.

A second test found that a new overload of a routine's former name could take the view's call, again with exit code 0. Beside any such overload, the view now counts as not printed.

**Cost.** While tables stay locked through changes of definitions, a copy keeps up to seven more readings.

**Limits.** With the eighth reading in a row that passes over a lock, the exact one is gone. The view's owner does the renaming, so it must own the object, and may create in its schema. Readers of the replica lack the view until the next reading. Other renames [are still open](ddl-that-cannot-be-printed-holds-back-the-grants.md).

**Test.** `LastRevokeTest.soAreRenamesUnderAViewWithALockedTable` and `andThoseOfRoutinesAndTypesAlsoOnceAReadingHasPassedOverTheView`, `ReportedDefinitionsTest.printingWaitsForNoLockAndKeepsNone`, `aRenameIsNotUndoneBesideAnOverloadThatCouldMatchBetter` and `renamesAreNotUndoneFromAReadingThatPassedOverTheView`
