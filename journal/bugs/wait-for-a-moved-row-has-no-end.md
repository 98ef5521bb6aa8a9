# A channel's wait for a moved row has no end

Open. Stop.

**How it showed.** The case removes a saved row by hand. [Two ways to lose one](shard-waited-for-a-row-that-a-closed-table-had-dropped.md) are fixed. In the
simulation, a shard and its head that both return with old disks on new queues also wait for a row that is gone, until `apply.give-up`.

**Cause.** A channel polls for the row even when its sender is past that commit.

**What was tried.** Nothing yet. The plan: close the table once the sender is past the commit.

**How to avoid it.** `resync --all` recovers.

**Test.** `wait_for_a_moved_row_has_no_end` in [it/known-issues](../../it/known-issues), expected to fail.
