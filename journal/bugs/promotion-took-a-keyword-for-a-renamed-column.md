# A promotion took other words for a renamed column, and left out indexes and a parent

Fixed. Wrong answer.

**Found by.** A tester of the fix for [renamed columns in a promotion](promotion-kept-a-partitions-old-bound.md).

**How it showed.** A column `year`, `zone` or `hash` was renamed just before the source was lost. A parent that is partitioned by `EXTRACT(year FROM day)` was then left out, and so were unique indexes. The report listed them.

**Cause.** Every word of that name in an index or partition key was replaced, except a function's and the first of a type's.

**Fix.** A word is replaced only where PostgreSQL can have printed a column (`SqlText.replaceColumns`).

**Cost.** None.

**Test.** `SqlTextTest`

**Since then.** This fix and its unit tests are gone: [the definitions now travel with their commit](../definitions-with-the-commit.md), and `ReportedDefinitionsTest` covers that.
