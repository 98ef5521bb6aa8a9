# Through a parent, a virtual column had the value of the member's expression

Fixed. Wrong answer.

**Found by.** A tester of clients.

**How it showed.** A partition had `fee` as `amount * 3`, and its parent as `amount * 2`. `SELECT sum(fee)` of the parent gave 400 on the source and 500 on the replica, and `verify` saw no difference.

**Cause.** PostgreSQL 18 computes the expression of the table that the query names. The parent's view, and the portions that `fan_out` reads, computed each member's.

**Fix.** The catalog has a parent's expressions. Where a member's is another, the parent's view raises 0A000 for that column of that member's rows, and `fan_out` reads that view.
The parent's expression is not computed: only a table with rows is [proven](../../docs/reference/data.md#generated-columns-that-the-replica-computes) to give the source's result.

**Cost.** That column cannot be read through the parent, also by `SELECT *`, until the expressions agree. The other columns and the members can. That is [a known issue](queries-that-need-a-table-are-refused.md).
`verify` lists the parent as not checked and exits with 1, and `fan_out` of it computes on the head. The catalog's format and the layout changed.

**Test.** `VirtualColumnsTest.aParentRefusesOnlyTheColumnThatAMemberComputesOtherwise`
