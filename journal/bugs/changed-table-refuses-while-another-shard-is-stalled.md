# A table that one shard has changed refuses while another shard is stalled

Open. Stall.

**How it showed.** It raises 40001 for the whole stall.

**Cause.** Each shard passes a barrier by itself.

**What was tried.** Nothing yet. Holding every shard before a barrier until all have reached it would only narrow this.

**How to avoid it.** End the stall that the status names.

**Test.** `changed_table_refuses_while_another_shard_is_stalled` in [it/known-issues](../../it/known-issues), expected to fail.
