# `reload --like` failed beside row security

Fixed. Stop.

**Found by.** [A new user's trial](../a-new-users-trial-of-real-tables.md), on the way from `versions` to real tables.

**How it showed.** The site was added, but got none of the operator's grants: "invalid privilege type EXECUTE for relation".

**Cause.** On `versions`, a table with row security or column grants has a filter, which everyone may call. That passed for an operator's grant, under the table's key.

**Fix.** Only the source's own routines count.

**Test.** `OperatingRealTablesTest.aSiteKeepsItsLayoutAndAnotherCanTakeItsPlace`
