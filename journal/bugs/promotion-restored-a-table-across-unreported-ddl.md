# A promotion could bring a table in a requested resync forward across DDL that no trigger had reported

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** By reading, and then in a unit test. A table waits for a requested resync, and is rewritten or leaves the publication while no event trigger fires. The source is lost before
the next full comparison of the schemas. The table still counted as [intact](promotion-leaves-out-a-table-in-its-resync.md), so a promotion would give it its name, with the values from before the rewrite.

**Cause.** The look at the catalogs that vouches for each commit passed over all tables that await a resync.

**Fix.** It passes over only those that are not intact.

**Cost.** None.

**Test.** `CatalogUpdaterTest.norThroughDdlThatNoTriggerReports`
