# A table that one shard has renamed or resynced refuses while another shard is stalled

Open. Stall.

**Found by.** Known at format 6.

**How it showed.** It raises 40001 for the whole stall. So does a large table after a `TRUNCATE`.

**Cause.** Each shard passes a barrier by itself, and has one view for each shape of a table.

**What was tried.** [The earlier view now stays](changed-table-refuses-while-another-shard-is-stalled.md) where the new one has another name. These changes
keep the columns, and so that name.

**How to avoid it.** End the stall that the status names.

**Test.** `renamed_table_refuses_while_another_shard_is_stalled` in [it/known-issues](../../it/known-issues), expected to fail.
