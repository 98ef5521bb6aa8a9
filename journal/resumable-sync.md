# An initial sync that can be resumed

## The problem
A snapshot ends with the connection that holds it, so any crash of Tidemark or of the source restarted the initial sync from the beginning. Reading the
remaining pages from a second snapshot is wrong: an update can move a row between pages, so it would be missed or duplicated.

## Options
Only the last was built; the others were reasoned about.

| | What it costs |
|---|---|
| Key ranges, each with its own LSN, below which workers skip its changes | Workers must order keys as the source's collation does. A key update between two ranges has no old row to take its TOAST values from. Tables without a key have no ranges |
| One unit for each channel | Each reads the whole table to find its share, and a table on one channel is one unit. Key updates as above |
| Bring the rows already copied up to date from the WAL, then continue | Decoded changes name rows by key and not by page, so apply cannot tell "not copied yet" from "missing". The source retains its WAL all the while |
| **Ask the new snapshot which copied rows are unchanged** | One more scan of the finished pages on each side. Chosen |

## The choice
A row version never moves while its table keeps its file. So a row that the new snapshot sees, and whose `xmin` is below the old
snapshot's oldest running transaction, is the very row that was copied from that `ctid`.

1. Each copied row carries its source `ctid`, stored as a negative `_tm_from`. A piece (a range of pages) commits together with the set of its `ctid`s.
2. A restarted sync creates a new slot and snapshot. For each finished piece it asks the source for the `ctid`s of the unchanged rows, and deletes the
   other rows from the replica, in one pass over each table.
3. It reads the changed rows of those pieces, and all rows of the rest.

All rows are then as of one LSN. Capture and the workers know nothing of this, and keys, TOAST values and the WAL play no part. Each
shard keeps its own record of finished pieces, so shards may have been interrupted at different ones. Indexes that were already built can stay, since outdated rows are deleted before new ones are inserted.

Tidemark checks the assumptions. A table's *stamp* (its file, columns and enum labels, and the source's timeline) must be unchanged, and is
checked again after every piece. The source must still have the slot that the newest piece was read with, or Tidemark's objects
from a later attempt at the sync; otherwise it may be an older disk image, which assigns the same transaction ids again. At first, any such objects without a slot were
taken to be from a later attempt, which wrongly accepted an image taken while the slot was being created. Now each piece names its slot.

## Speed
`./tidemark bench --source postgres --phases copy`: 50 million rows, 32 cores, PostgreSQL 18, both databases on one disk. In seconds:

| | Rows | Indexes | Until readable |
|---|---|---|---|
| First version, 8 connections | 35.0 | 35.0 | 76.3 |
| With 16 connections and 1 GB for sorting | 32.2 | 40.4 | 78.7 |
| With the indexes made before the rows | 83.6 | | 95.8 |
| **Now** | 40.0 | 17.9 | **62.0** |
| Now, again from the same source | 20.6 | 11.1 | not recorded |
| Native subscription | | | **93.7** |

Each line is a single run. The whole command was then run twice on one machine, at `2cf6c81`:

| | Rows | Indexes | Until readable | Native | Ratio |
|---|---|---|---|---|---|
| First | 36.4 | 19.8 | 61.7 | 82.7 | 1.34 |
| Second | 17.9 | 10.0 | 31.6 | 86.9 | 2.75 |

**The goal of twice the subscription's speed is met in only one of three pairs** (1.51, 1.34, 2.75). Both times, the first sync on a machine
that had just started took twice as long as the next. The fast run here also followed the writing of its source, so that is not the
cause. It is probably [the virtual machine's untouched memory](early-figures.md#the-initial-sync). Tidemark always runs first, so the subscription has never been timed on a fresh machine.
Two more runs, on another machine that had been up for hours, took 39.3 and 35.1 s for rows, indexes and analysis. A time limit cut off the
subscription's turn in both, so they give no ratio.

In samples of the replica's sessions, the load was waiting for the disk about as often as it was running, so more connections do not help. Two
changes halved the time for the indexes, and were not measured separately. Pages are read just behind the load (`HintBits`), so that setting
their hint bits does not write and WAL-log them again. And each index asks only for its share of the parallel workers, since the
small tables seemed to take them all. The node that ran the sync peaked at 376 MB.

## What went wrong
- A table that was truncated ten times a second aborted every attempt at a rebuild (`RebuildTest`). Now a small table that is altered during the sync
  is closed, and resynced through the queues. A table of more than 8 pieces still aborts the attempt, but only that table starts again.
- Building a copy from another copy of its shard is parallel and shows its progress, but cannot be resumed: `_tm_from` holds real LSNs there, so it cannot hold `ctid`s.

## The exact rules

The manual has the main cases. These are the finer ones.

After a crash of Tidemark or of either database, finished pieces and indexes are kept. The source scans those pieces once more,
and sends only the rows that have changed. A table starts again if it was rewritten or altered; all do after a failover or a
restore of the source. A small table that is truncated or altered during the sync stays closed to readers until it has been
resynced, which needs a moment in which it is left alone. A copy that is built from a peer starts over if it is interrupted.
