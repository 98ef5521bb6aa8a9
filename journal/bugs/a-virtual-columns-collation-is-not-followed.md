# A table stayed closed if only a virtual column named a user's collation

Fixed. Stop.

**Found by.** A tester of the fixes to virtual columns found the rename. A developer, while writing its case, found the missing collation.

**How it showed.** A virtual column had the expression `t COLLATE mine`, and no stored column of the table had that collation. The replica had shards.

- If no other table had brought the collation to the replica, the table was closed from the start: `collation "public.mine" ... does not exist`.
- If one had, `ALTER COLLATION mine RENAME` and then a new partition closed the parent with the same error.

A table that also had a stored column in that collation stayed open. Readers get 40001, and no wrong answer was seen.

**Cause.** A table was known to depend on the collations of its columns, and not on those in its expressions.
So such a collation was not created for it, and a rename did not refresh the expression's text.

**Fix.** A column has a list of collations: its own, and those in the expression that the replica computes it by. They are created and followed alike.

**Cost.** Renaming such a collation resyncs the table, as it does for a column's own. The catalog and the trigger's message have a list in the place of a number.

**Test.** `GeneratedColumnsTest.collationsThatOnlyAnExpressionNamesArriveAndFollowARename`
