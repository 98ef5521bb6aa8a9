# The log said that other tables go on, while the site waited for a schema

Fixed. Status.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** Tidemark's role on the replica [could not create a new table's placeholder](a-users-table-holds-up-a-plain-roles-site.md). The site waited, and the log said
eight times a second that the table was closed and the others went on. The status named only a grant, which not every operator can make.

**Cause.** The closure was logged before the placeholder failed the transaction.

**Fix.** The placeholder comes first. The error also names the other way out: `exclude`, and then `resync --all`.

**Cost.** None.

**Test.** `UsersObjectsTest.aSchemaThatTidemarkMayNotUseHoldsTheReplicaBeforeItsFirstTable`
