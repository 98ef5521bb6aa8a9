# A table whose rename failed on the replica was said not to exist

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A user of the replica had a table `_tm_moving_OID`, the name that a view passed through when it was renamed. The source renamed the table
with that OID. The replica closed it and published the commit, and readers got 42P01 under both names until the resync began.

**Cause.** The name in between could be foreseen. And a relation that a server could not create in any form, for whatever reason, had no name there.

**Fix.** Such a relation gets a placeholder in the transaction that closes it: on a single server, on a head, and in a sync. It follows the relation's name
and columns, and goes when a drop is published. If Tidemark's role may not create in the schema, the server stays before that commit. The names that a view and
its columns pass through in a rename are random, and so is that of a view which a head hides.

**Cost.** Where Tidemark's role is no superuser, a schema of another role's [holds up the site](a-users-table-holds-up-a-plain-roles-site.md), where it used to close its
tables. A server that refuses even the placeholder [still denies the name](server-denies-a-name-that-exists.md). The layout changed.

**Test.** `UsersObjectsTest.aTableThatTheServerCannotHoldInAnyFormKeepsItsName`, `soDoesOneThatItCannotHoldAtTheInitialSync`,
`aSchemaThatTidemarkMayNotUseHoldsTheReplicaBeforeItsFirstTable` and `noOneCanTakeANameThatARenamePassesThrough`; `OneMachineTest.aHeadThatPassesAReaderDeniesNoNameOrValueAndLosesNoRevoke`
