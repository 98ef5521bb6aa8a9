# After a lost source, a promotion gave a renamed column's checks and policies to its namesake

Fixed. Wrong answer.

**Found by.** A developer, while fixing [renamed columns in a promotion](promotion-kept-a-partitions-old-bound.md).

**How it showed.** A column was renamed or dropped, another took its name, and the source was lost before the definitions were read again. Checks, foreign keys, defaults, policies, triggers, views and column grants then went to the wrong column, and the report did not list them.
If no column took the name, they were left out and listed, as was a foreign key that referred to the column.

**Cause.** The definitions name columns as they were at the reading. Only indexes and partition keys followed the columns' numbers.

**Fix.** A step that may name such a column gives the columns their former names, runs, and renames them back, all in one transaction (`FormerColumnNames`). A new column with an old name is out of the way meanwhile.
So PostgreSQL itself binds each name, in subqueries too. The expression of a generated column is rewritten, as an index's is.

**Cost.** Such a step locks those tables exclusively. An index on a dropped column is still built on its namesake, as after any `DROP INDEX` that was not read.

**Test.** `LastRevokeTest.soDoTheOtherDefinitionsThoughNewColumnsTakeTheOldNames` and `aDroppedColumnPassesNothingToItsNamesake`

**Since then.** This fix and its unit tests are gone: [the definitions now travel with their commit](../definitions-with-the-commit.md), and `ReportedDefinitionsTest` covers that.
