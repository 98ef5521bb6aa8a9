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
