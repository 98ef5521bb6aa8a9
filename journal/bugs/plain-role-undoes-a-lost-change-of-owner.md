# Without a superuser on the replica, a promotion undid a change of owner in the source's last moments

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A table was taken from its owner, and the source was lost before the definitions were read again. Tidemark's role on the replica was no superuser. After `promote --source-lost` the former owner had the table.

**Cause.** Such a role may not be able to create [stand-ins](lost-change-of-owner-is-undone-by-a-promotion.md) for the owners, so they were set as they were last read.

**Fix.** The ordinary roles' objects stay Tidemark's until `--accept-old-grants`. PostgreSQL runs an index's functions as the table's owner, so those roles' functions, views, rules and volatile checks wait as well,
just as they do when Tidemark's role cannot act as an owner.

**Cost.** In that case, all that needs an ordinary role's code is listed as left out until the second command, and a table whose unique index needs it refuses writes.

**Test.** `LastRevokeTest.alsoWithoutASuperuserOnTheReplica`
