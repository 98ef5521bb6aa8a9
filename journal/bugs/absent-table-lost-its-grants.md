# A table that the replica could not create in any form lost its grants, and users' views denied it

Fixed. Wrong answer.

**Found by.** A tester of the fixes for placeholders.

**How it showed.** A user's event trigger forbade the storage of a renamed table. Meanwhile a view on that table raised 42P01, "has been dropped". When the table opened again, its readers got 42501.

**Cause.** Its view was set aside like that of a dropped table. Privileges passed only to a view that the same change made.

**Fix.** The former view is kept while the table is absent, and gives its privileges to the table's next view (`FormerViews`). It raises 40001 while the table is closed.
[What is left](privileges-do-not-pass-through-a-placeholder.md).

**Cost.** A role with such a privilege cannot be dropped meanwhile, except after `DROP OWNED`. The layout changed.

**Test.** `UsersObjectsTest.aTableThatWasAbsentHasItsGrantsAgain`
