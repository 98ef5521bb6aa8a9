# A new head refused unchanged tables at a cut-off

Fixed. Stop.

**Found by.** `RandomMigrationsTest`, with a step that empties the head's disk.

**How it showed.** One table was altered after a cut-off, and the head was then made anew. At the cut-off it gave 55000 for every table. The shards still have the rows.

**Cause.** A new head makes all its views with the LSN of the latest schema change as their first.

**Fix.** The shards already tell a head which tables have changed since each cut-off. So if the reader's snapshot has the view's LSN, that list decides alone (`is_left_to_shards`).
A pin that the shards have not recorded yet still goes by the view's LSN. To give each view its table's own LSN would not help a head that skips schema changes.

**Test.** `RandomMigrationsTest`, with a head
