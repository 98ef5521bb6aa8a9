# After a lost source, a promotion took a column or a function for a table that was just renamed

Fixed. Wrong answer.

**Found by.** A tester of [the fix that follows renames](promotion-misses-a-view-and-a-default-after-unread-ddl.md).

**How it showed.** A table was renamed, and the source was lost before the definitions were read again. Nothing was listed.

- A view read column `items` of table `shop`, and the renamed table was `items` in schema `shop`. Its new name was that of another column of `shop`, and the view showed that column.
- A function with the table's name was renamed with it. Views and checks could then call another function of the new name.

**Cause.** The new name is put into the text of the definitions, where `shop.items` can be any of the three.

**Fix.** A function's name is left alone. A view, function, rule or policy is left out and listed if the name stands where a column can, and something in it is named like the schema and may have such a column.

**Cost.** Such an object has to be made again, even if the name was the table, as it may be after a comma. So does a policy with a renamed table's whole row, as in `to_jsonb(t)`, a view with its name in a `regtype` literal,
and an aggregate whose function has its name. All are listed. A planned promotion is not affected.

**Test.** `TableRenamesTest`

**Since then.** This fix and its unit tests are gone: [the definitions now travel with their commit](../definitions-with-the-commit.md), and `ReportedDefinitionsTest` covers that.
