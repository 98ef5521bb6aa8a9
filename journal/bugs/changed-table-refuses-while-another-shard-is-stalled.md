# A table that one shard had changed refused while another shard was stalled

Fixed. Stall.

**Found by.** Known at format 6. The promise check at that format found it too.

**How it showed.** After an `ADD COLUMN` it raised 40001 for the whole stall.

**Cause.** Each shard passes a barrier by itself, and took away the view that the head was still reading.

**Fix.** When a column is added, dropped, renamed or widened, or the table is dropped, its earlier view stays, and refuses only from that commit on
(`end-shard-view.sql`), or from the shard's quarantine of the table. [Other changes](renamed-table-refuses-while-another-shard-is-stalled.md) still refuse.

**Cost.** None.

**Test.** `StalledShardTest`.
