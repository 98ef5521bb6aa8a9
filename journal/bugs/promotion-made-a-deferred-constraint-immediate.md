# A promotion made a new table's deferrable constraint immediate

Fixed. Stop.

**Found by.** A tester of the fix for [a new table's unique indexes](promoted-table-of-the-last-moments-took-duplicates.md).

**How it showed.** The table was created just before the source was lost. After the promotion, an `UPDATE` that swaps two values failed with 23505, and the report did not say why.

**Cause.** The schema change said only that the index was unique.

**Fix.** It also says whether it is deferrable. Such a constraint is not made, and the report lists it.

**Cost.** The operator has to add it.

**Test.** `LastRevokeTest.aDeferrableConstraintThatWasNotReadIsNotMadeImmediate`
