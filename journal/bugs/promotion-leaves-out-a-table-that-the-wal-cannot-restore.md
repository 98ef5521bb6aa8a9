# After a lost source, a promotion left out a table that was closed by a rewrite or a rejected change

Fixed. Lost data.

**How it showed.** `ALTER TABLE` rewrites a table, and the source is lost before the resync ends. The promoted database had the table's last whole rows under another name. It did not have the table
as of the final LSN, although the consistent LSN had passed its changes, and `promote` exited with 0.

**Cause.** A closed table takes no changes until its new rows have arrived, and by default the site published past it.

**Why no promotion could mend it.** Take two sources that differ only in what `USING random()` drew. Until a resync reads the table, both send the same bytes, so nothing on the replica can give its rows at or above the rewrite.
The final LSN has to lie below the rewrite, and a site that has published more no longer has that state: with a table closed and 1,000 rows of another updated, their old versions were gone ten seconds later.

**Fix.** [Sites wait by default](../waiting-by-default.md), so nothing above the rewrite is published until the table is whole again. If the source is lost meanwhile, `promote` fences nothing until the operator
has chosen between `--at-last-whole` and `--without-table`. A site that is set to `continue` offers only the latter.

**Cost.** A rewrite holds the whole site for as long as its resync takes, and a table that becomes unsupported holds it until an operator acts. A single server commits twice for each LSN that it publishes.

**Test.** `MissingTableTest.afterARewriteTheOperatorChoosesBetweenTheTableAndTheLaterCommits`, `PromotionChoiceTest`
