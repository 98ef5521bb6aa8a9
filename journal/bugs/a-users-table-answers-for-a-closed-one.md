# A user's table answered for a closed table that had no view

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A user's type on the replica had the name of a new table, which was therefore closed, and had no view. The user replaced the type by a
table, and readers got its rows. So they did if the user had a table of that name, and the source's failed before its view was made.

**Cause.** Tidemark published a commit without holding the name, and [renamed a user's relation](users-object-answers-for-a-new-table.md) only when it made a view.

**Fix.** A type or an index gives way as a table does, unless the type is one of the source's. And a table that cannot be created
[has a placeholder](table-whose-rename-fails-is-denied.md), which takes the name in the same way.

**Cost.** A user's type or index can change its name, [at the word of a user of the source](a-sources-user-can-take-a-name-on-the-replica.md). If Tidemark's role may not rename it,
[the site waits](a-users-table-holds-up-a-plain-roles-site.md). The layout changed.

**Test.** `UsersObjectsTest.soDoATypeAndAnIndex` and `aTableThatTheServerCannotHoldInAnyFormKeepsItsName`
