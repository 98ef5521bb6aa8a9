# The shards kept a closed table's last whole rows as of different LSNs

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** One shard rejected its part of an update, and the source was lost before the table was copied again. After the promotion, that shard's
[last whole rows](a-resync-discarded-published-rows.md) were from before the update, and the other's from after it. Taken together they showed half of a transaction.

**Cause.** Each copy spared old versions only for its own quarantine.

**Fix.** The gate tells each collector of the other shards' quarantines, together with its horizon. The collector spares the versions from just before them, and records that in `tidemark_data.spared`.
A promotion exposes all parts at the lowest of the shards' LSNs. A copy that cannot show that it has those versions, such as one that was built since, names its part `later_…` and not `whole_…`, and the report warns.

**Cost.** The other shards keep at most one more version of each row while the table is closed. The layout has a new table.

**Test.** `LastWholeRowsTest.allShardsKeepThoseOfTheLsnAtWhichOneOfThemClosedTheTable`
