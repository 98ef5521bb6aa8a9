# A user's table in a schema that Tidemark may not use answered for a new table

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** Tidemark's role on the replica was no superuser. A user had `risk.reports` in a schema of its own, and the source created a table of that
name. The replica went on, and readers got the user's rows.

**Cause.** Looking the name up failed for lack of `USAGE`, which closed the table before [the holder of its name](users-object-answers-for-a-new-table.md) was seen.

**Fix.** The holder is found in the catalogs, which need no right. The server then stays before that commit, as for any table that it may not rename.

**Cost.** Such a table [holds up the site](a-users-table-holds-up-a-plain-roles-site.md) until it is renamed.

**Test.** `UsersObjectsTest.soDoesOneInASchemaThatTidemarkMayNotUse`
