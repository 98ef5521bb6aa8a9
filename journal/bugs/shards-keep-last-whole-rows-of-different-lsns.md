# The shards keep a closed table's last whole rows as of different LSNs

Open. Wrong answer.

**How it showed.** One shard rejected its part of an update, and the source was lost before the table was copied again. After the promotion, that shard's
[last whole rows](a-resync-discarded-published-rows.md) were from before the update, and the other's from after it. Taken together they show half of a transaction.
The report gives each shard's LSN, and the rows do not get the table's name.

**Cause.** Each copy spares old versions only for its own quarantine.

**What was tried.** Nothing yet. The gate would have to tell every shard's collector of the site's earliest quarantine of each table.

**How to avoid it.** Compare the LSNs in the report before you put the shards' parts together.

**Test.** `shards_keep_last_whole_rows_of_different_lsns` in [it/known-issues](../../it/known-issues), expected to fail.
