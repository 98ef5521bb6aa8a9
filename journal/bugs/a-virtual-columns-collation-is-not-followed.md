# A table stays closed if only a virtual column names a user's collation

Open. Stop.

**Found by.** A tester of the fixes to virtual columns found the rename. A developer, while writing its case, found the missing collation.

**How it showed.** A virtual column had the expression `t COLLATE mine`, and no stored column of the table had that collation. The replica had shards.

- If no other table had brought the collation to the replica, the table was closed from the start: `collation "public.mine" ... does not exist`.
- If one had, `ALTER COLLATION mine RENAME` and then a new partition closed the parent with the same error.

A table that also had a stored column in that collation stayed open. Readers get 40001, and no wrong answer was seen.

**Cause.** Inferred from the symptoms: a table is known to depend on the collations of its columns, and not on those in its expressions.
So such a collation is not created for it, and a rename does not refresh the expression's text.

**What was tried.** Nothing was built; it was found at the end of the round.

**How to avoid it.** Use a built-in collation in the expression, or give the collation to a stored column of the same table.

**Cost.** None.

**Test.** `collation_that_only_a_virtual_column_names` and `renamed_collation_closes_a_parent` in [it/known-issues](../../it/known-issues), expected to fail.
