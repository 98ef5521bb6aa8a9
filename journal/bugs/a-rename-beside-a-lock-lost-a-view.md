# A promotion lacked a view whose table had been renamed beside a lock

Fixed. Lost data.

**Found by.** The design of [the definitions that travel with their commit](../definitions-with-the-commit.md).

**How it showed.** A table was renamed while another table of a view on it was locked exclusively, and the source was lost before that lock ended. `promote --source-lost` left the view out, and withheld all grants.

**Cause.** Printing a view takes a share lock on each of its tables, for which a user's command must not wait.

**Fix.** A command that renames does nothing else. So if its report shows one new name of a relation or a column, a view that it could not print differs only in that.
The view is made from its last text, in a transaction that gives the relations their former names and then their present ones (`FormerNames`). PostgreSQL binds the names, so names that were exchanged, or taken by a new table, come out right.

**What was rejected.** Replacing the name in the text: the same word may be an alias or another table's column, and an earlier design had a dozen bugs from that.

**What went wrong.** An independent test found that the first version could bind the view to the wrong column, with exit code 0. A reading that passes over the locked view has the table's new names beside the view's old text,
and those were taken for the former ones. Now only an exact reading counts. To fall back on the last exact one would drop what the later ones saw of commands that fire no trigger.

**Limits.** So this holds only until the next reading, at most 5 s after the rename. The view's owner does the renaming, so it must own the relation, and may create in its schema. Readers of the replica lack the view until the next reading. Other renames [are still open](ddl-that-cannot-be-printed-holds-back-the-grants.md).

**Test.** `LastRevokeTest.soAreRenamesUnderAViewWithALockedTable`, `ReportedDefinitionsTest.printingWaitsForNoLockAndKeepsNone` and `renamesAreNotUndoneFromAReadingThatPassedOverTheView`
