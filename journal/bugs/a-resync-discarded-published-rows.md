# A resync discarded a table's published rows before it had new ones

Fixed. Lost data.

**Found by.** Known at format 6. The review of the code at that format found it too.

**How it showed.** The source was lost during the resync of a table of a million rows. The promoted database had under a fifth of them, and the report called
those "the rows that it had".

**Cause.** Closing a table gives it new storage, and the old was swept as soon as that LSN was published. A table that only the replica had closed kept its
storage, but lost the versions of its last whole state to the collector.

**Fix.** Before each sweep, `LastWholeRows` works out from the copy's history when each closed table was last whole (`ClosureHistory`), and records that LSN and
that storage by OID. The sweep spares it, with its types and dropped columns, until the table is open or gone at a published LSN. So repeated resyncs and
renames change nothing, and neither schema changes nor their reverting had to be touched. The collector spares the versions that were current just before a
quarantine.
A copy that is built from a peer gets these rows too, with the columns of users' types as text. Among copies that are otherwise equal, a promotion takes the one that has them.
A promotion turns those versions into a table in schema `tidemark_retired_tables`, and the report gives its LSN. It does not get the table's own name: beside
the other tables it would show half of a transaction.

**Cost.** A closed table takes its old size on each copy, beside the new rows, until it is open. A promotion scans it once, after the other tables have opened.
The layout has a new table, `tidemark_data.last_whole`, and a new column, `shard.examined`.

**Test.** `LastWholeRowsTest`, `ClosureHistoryTest`
