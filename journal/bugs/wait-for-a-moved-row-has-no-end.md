# A channel's wait for a moved row has no end

Open. Stop.

**How it showed.** By reading: a shard is rebuilt from the source while a table is resynced, and another shard's replay waits for a row that
the rebuilt one has dropped. The case removes such a row by hand.

**Cause.** A channel polls for the row even when its sender is past that commit.

**What was tried.** Nothing yet. The plan: close the table once the sender is past the commit.

**How to avoid it.** `resync --all` recovers.

**Test.** `wait_for_a_moved_row_has_no_end` in [it/known-issues](../../it/known-issues), expected to fail.
