# On 18, an inherited `NOT NULL` stopped a switchover, or became the child's own

Fixed. Stop.

**Found by.** The fuzzer's schemas, switched over and back (`RandomSwitchoverTest`).

**How it showed.**

1. A parent had dropped a column that its child also had as its own. The switchover ended in *convert* at every attempt: "cannot drop inherited constraint".
2. After a promotion, `DROP NOT NULL` on a parent no longer reached its children.

**Cause.** From 18 on a `NOT NULL` is a constraint, with its own count of parents. PostgreSQL leaves that count when the parent drops the column. And a promoted table is made to inherit, which keeps its constraints as its own.

**Fix.** The old source's count is reset once the table has no parent. A promotion marks the constraints that were only inherited, as it does the columns.

**Test.** `WayBackTest.inheritedNotNullConstraintsStaySoAndHoldNothingUp`
