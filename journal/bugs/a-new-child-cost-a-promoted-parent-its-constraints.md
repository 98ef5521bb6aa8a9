# After a lost source, a new child cost its parent NOT NULL or the identity, and had stale generated columns

Fixed. Wrong answer.

**Found by.** A tester of [the fix that gives a parent its new children](a-promoted-parent-lacked-a-new-childs-rows.md), which had caused most of this.

**How it showed.** A table became a child, and the source was lost before the definitions were read again.

- If the child had a null where its parent has NOT NULL, the parent lost NOT NULL on all columns outside its key. Without a null, the child got a NOT NULL that it lacks on the source.
- On shards the parent lost its identity column. A table that was given NOT NULL so that it could inherit took nulls.
- From a source of 18, an `UPDATE` of the parent left the child's stored generated column as it was. Nothing was listed.
- A new partition with its columns in another order computed its parent's expression, if the two had the same tree.

**Cause.** Only the reading said which columns are NOT NULL, so the promotion guessed for a new child. Only a partition's schema change told of its defaults, and a tree has its columns' numbers.

**Fix.** A child's schema change has its NOT NULL columns, and says which expressions are its first parent's. An expression counts as the parent's only if its columns have the same names there. Any other is listed.

**Cost.** A few index probes for each table in the user's DDL, and more for a child. On shards, a new child's checks and defaults are listed and left out if their column was renamed in those moments too.

**Test.** `LastRevokeTest.aNewChildHasItsOwnNotNullAndItsParentsExpressions`
