# After a lost source, a promotion leaves out a table that was being resynced

Open. Lost data.

**How it showed.** Every pass of `it/promise-check` that ends with `--source-lost` has one table in the middle of a resync. The promoted database lacks it, and the report says so.
Its changes between its closing and the final LSN are lost, although the consistent LSN had passed them.

**Cause.** A closed table takes no changes until its new rows have arrived, while the other tables go on.

**What was tried.** Its [last whole rows are now kept](a-resync-discarded-published-rows.md) in `tidemark_retired_tables`. Under the table's own name they could show half of a transaction,
and nothing records that a table has not changed since.

**How to avoid it.** Promote a site with `on-closed-table = "wait"`, which ends at an LSN at which every table is whole.

**Test.** `promotion_leaves_out_a_table_in_its_resync` in [it/known-issues](../../it/known-issues), expected to fail.
