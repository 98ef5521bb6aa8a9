# A table that one copy has closed is resynced, and refuses, though another copy has it

Open. Stall.

**Found by.** Known at format 6.

**How it showed.** One copy rejected a row. The table raised 40001 at every site until its resync had ended. That is with `on-closed-table = "continue"`; a site that waits stands still for that time.

**Cause.** A copy gets a table's rows again only by a resync, which closes it everywhere.

**What was tried.** The head now [reads the copy that has the table](head-stayed-on-a-copy-that-lacked-a-table.md), which helps until the resync begins. To build the
whole copy again from its peer would keep the table open, but leave the shard with one copy for far longer. Filling one table from a peer is not built.

**How to avoid it.** Do not change Tidemark's storage tables.

**Test.** `table_refuses_though_the_spare_copy_has_it` in [it/known-issues](../../it/known-issues), expected to fail.
