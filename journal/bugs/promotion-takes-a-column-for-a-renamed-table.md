# After a lost source, a promotion can take a column for a table that was just renamed

Open. Wrong answer.

**Found by.** A tester of [the fix that follows renames](promotion-misses-a-view-and-a-default-after-unread-ddl.md).

**How it showed.** A table is renamed, and the source is lost before the definitions are read again.

- A view reads column `items` of table `shop`, and the renamed table was `items` in schema `shop`. If its new name is that of another column of `shop`, the view shows that column, and nothing is listed. Otherwise the view is listed and left out.
- A policy with its table's whole row, as in `to_jsonb(t)`, and a view with the table's name in a `regtype` literal, are listed and left out.

**Cause.** The new name is put into the text of the definitions, where `shop.items` can be either.

**What was tried.** No fix was built. One would give the tables their former names for the length of a step, as `FormerColumnNames` does for columns, so that PostgreSQL resolves the names.

**How to avoid it.** The report names the tables that differ from the reading. Make the views and policies on them again before you let clients in. A planned promotion is not affected.

**Test.** `promotion_takes_a_column_for_a_renamed_table` in [it/known-issues](../../it/known-issues/promotion.py)
