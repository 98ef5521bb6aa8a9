# The status listed a table as closed while it answered

Fixed. Status.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** One shard was stalled, and another had added a column. Readers went on getting the table, but it was listed with the cause
`changed_ahead`, and `/readyz?lag=1h` gave 503.

**Cause.** A shard [keeps the earlier view](changed-table-refuses-while-another-shard-is-stalled.md) across such a change, and the status took every
change for a refusal.

**Fix.** `tidemark_data.changed` leaves out a change whose earlier view is still there, and still reads the table.

**Cost.** Installed SQL has changed.

**Test.** `ObservedHealthTest.ofTheTablesThatOneShardHasChangedThoseThatRefuseAreNamed`
