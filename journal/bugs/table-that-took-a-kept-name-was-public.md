# After a full resync, anyone could read a table that had a kept name

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A table was dropped, and [a placeholder kept its name](table-was-denied-before-its-drop-was-published.md): until the drop was
published, or for as long as any user's view depended on it. The source got a new table of that name, and the server was filled again. Every role could
then read that table.

**Cause.** A placeholder is granted to `PUBLIC`, and a rebuild replaces a view in place, with its privileges.

**Fix.** The transaction that begins a rebuild revokes that grant from all kept names.

**Cost.** During a rebuild, such a name raises 42501 for a role without a grant.

**Test.** `KnownTablesTest.aKeptNameThatReturnsInAFullResyncIsNotPublic`
