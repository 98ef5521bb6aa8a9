# After a lost source, a promotion took a type in a policy for a column

Fixed. Stop.

**Found by.** A tester of [the fix that follows renames](promotion-misses-a-view-and-a-default-after-unread-ddl.md), which had caused it.

**How it showed.** Table `account.account` has a column `status` of type `account.status`, and was renamed after the last reading. Its policy was listed and left out.

**Cause.** The cast `::account.status` was given the table's new name, as if it were the column.

**Fix.** A name after `::` or `COLLATE`, or before a parenthesis, is no column.

**Cost.** None.

**Test.** `LastRevokeTest.aPolicyKeepsATypeThatIsSpeltLikeItsColumn`
