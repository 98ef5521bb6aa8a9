# After a lost source, a promotion leaves out a table that was closed by a rewrite or a failure

Open. Lost data.

**How it showed.** `ALTER TABLE` rewrites a table, and the source is lost before the resync ends. The promoted database has the table's last whole rows under another name, and the report gives
their LSN. Its later changes are lost, although the consistent LSN had passed them.

**Cause.** A closed table takes no changes until its new rows have arrived, while the other tables go on.

**What was tried.** Copies now [keep a closed table's changes and replay them](promotion-leaves-out-a-table-in-its-resync.md). That restores a table whose resync was requested. It cannot restore one that was rewritten:
logical decoding does not give the new values, so they never left the source, and the later changes have no rows to apply to. Nor can it restore one whose change the replica has rejected. The replay
also gives up on a requested resync that has failed, or during which the table was altered or truncated, or the key of a row with a TOASTed value was changed. Those could be followed, with more work.

**How to avoid it.** Promote a site with `on-closed-table = "wait"`, which ends at an LSN at which every table is whole.

**Test.** `promotion_leaves_out_a_rewritten_table` in [it/known-issues](../../it/known-issues), expected to fail.
