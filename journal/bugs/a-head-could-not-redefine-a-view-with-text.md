# A head could not redefine a view that has a text column

Fixed. Stop.

**Found by.** A developer, while fixing [a-virtual-column-took-the-collation-of-its-expression](a-virtual-column-took-the-collation-of-its-expression.md).

**How it showed.** A head stood still at `DROP COLUMN` on a table with text that a user's view read.

**Cause.** A view that has to make way is redefined with each column's collation spelled out. Since [an earlier fix](a-head-lost-the-implicit-casts-of-a-condition.md), `"default"` names a copy on a head.

**Fix.** There the clause is left out for the default collation (`collate_clause()`), also for former views and at a promotion.

**Cost.** None.

**Test.** `ForeignScansTest.aTableWithTextThatAUsersViewReadsCanBeAlteredAndDropped`
