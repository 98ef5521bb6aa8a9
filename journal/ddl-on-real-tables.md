# Schema changes on real tables

**Decision:** the difference between two catalogs becomes one script, which runs in the transaction that writes and publishes the commit's rows. Tables are altered in place where they can be, and replaced otherwise.

## The problem

In the layout `versions` all channels meet at a barrier, the storage changes ahead of the LSN, and each change keeps a script that takes it back. That stops everything for up to a second.
With one transaction nothing is ahead, so nothing needs to be taken back.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| A partitioned table's columns | Detach all, alter each, attach again; or alter the root | The root, if each partition's changes equal its parent's. Attaching scans the partition. Where they differ, as when a partition is closed, only that one is detached |
| Emptying a table | A new table under the old name; `TRUNCATE`; `DELETE` | In place, so that users' views, indexes and grants stay. `DELETE` up to 8 MB, since no reader waits for it. The price: in a site that waits, readers of a large table wait for its resync |
| A user's view on a column that is dropped | Rewrite the view; keep the column under another name; replace the table | Replace it. The first loses the user's text, and the second shows in `SELECT *`. It costs a resync |
| A change that fails | A savepoint for each change; or one for the run, and then one by one | The second. More than 64 subtransactions slow every reader |
| Definitions | The gate's follower alone; or a second one in the leader | Both. The leader's has a session of its own that parses new readings, which would otherwise stop a batch |

`discard_rows()` is the one place where a table loses its rows, for a truncation, a resync or a drop. A table that goes is only renamed and listed, so a cut-off could keep it.

## What it costs

500 tables, PostgreSQL 18, no other load, fsync off, four cores of a busy machine. From `BEGIN` to `COMMIT` in the replica's log, in ms; one run, the median and range of nine after a first.

| | In all | Java, before the script | The script | All SQL |
|---|--:|--:|--:|--:|
| A roll: a new partition, and a drop | 34 (25 to 50) | 9 | 7.3 | 16 |
| `ADD COLUMN ... NOT NULL DEFAULT` | 18 (12 to 23) | 4 | 2.5 | 6.5 |

The first change of a process took 172 ms. Comparing the catalogs by building a list for each relation had been half of Java's samples; it now ends at equal references. Before that, three rolls took 38 to 85 ms.

The script is one statement, but a batch with DDL takes about fourteen round trips: two more store the catalog, and the rest follow the definitions. That matters for a distant replica.
On the server the cost follows the change. In Java each change still copies and compares a few maps with an entry for each table.

## What failed

- **A failed change held a waiting site for ever.** Its quarantine was in the batch that waited for the resync, so the gate never saw it. Now the batch is rolled back, and a quarantine is committed first.
  The gate then still did nothing, since it waited for the copy to pass that LSN. It now goes by how far the open batch is written.
- **`DROP NOT NULL` on a parent left its partitions' on PostgreSQL 18,** where a redundant `SET NOT NULL` had made them local. Each partition is now told too.
- **Three changes cost a resync that they did not need:** a type dropped with its columns, a virtual column's new type, and a renamed column in its expression. The scripts of `SchemaChangeTest` count resyncs, and found them.
- **Readers held a change to two tables off for ever.** A short `deadlock_timeout`, which makes autovacuum give way, also made the batch the victim of every deadlock before any reader was ended. It is now longer once `apply.evict-after` has passed.
  An independent test found this, and the next two.
- **An older snapshot missed rows that had moved from a default partition to a new one,** since its query was pruned to the new one. The parent now refuses it.
- **A new column gave an older snapshot XX000** if a partition two levels down was still leaving. The whole tree's marks are now finished first.
- **The status blamed a slow batch while the site waited for a closed table,** once another table's resync had lifted the gate's hold. No batch had committed the closure, so the gate now asks capture. The fuzzer found it.
- **A resync in place did not prove a virtual column again,** so a table reopened although the source's stop words had been edited. Emptying a table now repeats the check, as creating one does.

## Details that the manual leaves out

### Schema changes

A schema change commits together with its rows, and with the LSN that publishes them.

| Change | Readers of the table | An older snapshot |
|---|---|---|
| A new partition; detaching or dropping one | Are not waited for, unless a new one comes beside a default partition | Reads the parent as it was, until a second partition leaves it. It gets 40001 if one leaves beside a default partition, or comes beside one that has had rows |
| `DROP TABLE`; a `TRUNCATE` or a requested resync with up to 8 MB before and after | Are not waited for | Finds no table; sees the old rows |
| A larger one, a rename, any change to columns, turning row security on or off | Are waited for, and ended after `apply.evict-after` | Gets 40001 |
| A new owner, default, check, key or policy; dropping a check, a policy or a parent's index | The same | Reads on |

Attaching a table and `SET NOT NULL` read no rows. An index that the new partition lacks is built in the background, and its parent's is invalid until then.
So is the first key of a table over 8 MB, and the index by which Tidemark finds the rows of a large new table without one. If an update or delete comes before that is done,
the index is built at once, while all tables wait. Prepared statements are not ended when a type is replaced.
When the source replaces a function that an index calls, that index is built again in the background.
While a site waits for a closed table, it tries the batch again from time to time, and each try can end readers of the tables that it changes.

A table's new rows are written into its next **generation**, a hidden table with the same indexes, while readers get the present one. It takes over in the transaction that publishes them,
so the table needs room twice. That happens for `CREATE TABLE AS`, a rewrite, a large load behind `TRUNCATE` or `CREATE TABLE`, and a requested resync.
During such a resync the table goes on following the source, though `status`, `verify`, `export` and `wait --whole` count it as closed. Any other resync empties the table in place. If the site waits for it and it is over 8 MB, its readers wait too.

Your views, indexes and grants stay through all of that, unless the table is **replaced**. That happens if a column gets another type and a view of yours uses it or the rows are not in the WAL, or if a view of yours keeps a column from being dropped.
The new table keeps your grants and indexes, but your views on it raise 40001 until you create them again. So it is with every table after `resync --all` or a rebuild,
which keep none of the old rows meanwhile. A first sync that is interrupted keeps each range of pages in which the source has changed or deleted no row since.
