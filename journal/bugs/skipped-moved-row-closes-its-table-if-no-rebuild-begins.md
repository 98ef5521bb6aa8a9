# A moved row that a rebuild has skipped closes its table, if the next rebuild cannot begin

Open. Stall.

**Found by.** A developer, while fixing [a copy that closed a table while it waited for its peer](copy-closed-a-table-while-it-waited-for-its-peer.md).

**How it showed.** One shard is filled from the source while another has yet to apply a key update that needs a large value from it. All shards then have to be filled together, and a third does not answer.
After a minute the waiting shard closes the table, which nobody has altered. Its resync closes it at the other sites too. From reading, the same happens if no gate runs for that minute. No read is wrong.

**Cause.** The value is on no copy, so the shard can only wait for a rebuild or go on without the table. It cannot tell whether a rebuild will ever begin.

**What was tried.** It now waits for as long as another copy of its shard is being rebuilt, or is past that commit. Waiting without a limit would keep all tables of the site closed in place of one, so the minute stays.
To wait just while a third shard is away was weighed too, and not built: on its return all shards would be filled anew, and the site would refuse every table for that long, with no state to promote.

**How to avoid it.** Bring back one copy of every shard. The table opens by itself after its resync.

**Test.** `skipped_moved_row_closes_its_table_while_a_third_shard_is_down` in [it/known-issues](../../it/known-issues), expected to fail.
