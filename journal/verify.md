# Comparing a moving source with a moving replica

## One LSN on the source
An ordinary snapshot has no LSN: transactions become visible in a different order than that of their commit records in the WAL. Only creating a
slot gives a snapshot together with its LSN, so `verify` creates a temporary slot and drops it at once. That waits for open transactions to end.

## The same LSN on a copy
A copy can show any LSN between the one up to which it has removed old row versions and the one that it has published. On a single server that window is
under a second wide, and the LSN of the source's snapshot is not known in advance.

| Option | Why not |
|---|---|
| Hold the consistent LSN there | Every reader's lag grows by the time of the scan |
| Keep all undo until the end, and read in short snapshots | Readers scan the undo tables, which would grow with every change. Rows also move between pieces |
| Compare at two LSNs, and look again at what differs | A hot row differs every time, so nothing is ever proved |
| Wait for the LSN, take a snapshot at once, and start over on a miss | Would miss every time if the slot's LSN is reported late, as after a long wait on a busy source |
| **The same, while asking that old row versions be kept a little longer** | Chosen |

The request is an advisory lock, so it ends with the process. It delays the removal of old versions by 30 rounds at most, however long the slot or a
backlog takes, and is released as soon as the snapshot exists. `verify` checks inside the snapshot that the LSN is within the window, so correctness never depends on the lock.

What remains is one long snapshot on each server, with the cost in dead rows of any long reader.

## Comparing
Sorting both sides would need one collation and move every row. Instead each server adds up 64-bit hashes of its rows' text, in 4,096
buckets by the hash of the key, over ranges of 32 MB. Sums add up across ranges and shards, and count duplicates. Buckets that differ are
split, or fetched as keys and a hash for each column once they fit into 32 MB; each such step is another scan.

`hashtextextended` cannot change between versions, since hash partitions rest on it. It takes bytes, so servers whose encoding or byte
order differs use SHA-256 of UTF-8 instead.

The source does not know which shard a row belongs to, so it is compared with a set made of one copy of each shard, and with as many such sets as it
takes to include every copy. Each copy also counts its rows that belong on another shard.

`TRUNCATE` and `ALTER TABLE` are not hidden by a snapshot. Locking all tables for the whole run would block the source's DDL, and then the traffic queued behind it.
So the table is locked for one range at a time, and afterwards its catalog rows are compared with the snapshot's, on all servers.

## Measured
One table of 50 million rows (2.9 GB), from PostgreSQL 15 to 18, beside the bank at 1,000 transactions a second; the default 4 jobs.
One run of each, on 14 cores of a machine that other work kept at a load near 100, so the lag figures say little.

| | Time | `verify`'s own CPU, peak memory | Lag p99, worst | The next 30 s |
|---|---|---|---|---|
| No difference | 39.6 s | 9 s, 297 MB | 664 ms, 792 ms | 80 ms, 115 ms |
| One bit flipped, named with its key and column | 36.5 s | 10 s, 427 MB | 173 ms, 295 ms | 140 ms, 173 ms |

In the 30 s before the first, without `verify`, p99 was 3.1 s. The effect at the bank's full load has not been measured.

## What readers get

`verify` said "No difference" when a partitioned table's view was wrong or a table was missing, because it took the list of tables from the replica's own
catalog, and read only the tables underneath the views. It now reads the list, the columns and the inheritance tree from the source, by a query that shares
nothing with schema tracking but the rule for which tables are replicated.

A view cannot be read at the source's LSN, because it shows the site's consistent LSN, which keeps advancing under load. Pausing the replica
would work, but `verify` must not hold it up. So the view is compared, at its own LSN, with the underlying tables of the partitions or children that the *source* lists,
in a snapshot that can look back to both LSNs. The price is two more scans of each table on the replica; it was not measured.

A head's snapshot cannot be exported, since the shards' snapshots belong to its session. One transaction therefore reads all views,
and releases its locks by rolling back to a savepoint. PostgreSQL uses a view's present definition whatever the snapshot, so a mismatch
counts only if two passes both find it.

The longer pass made an older race common: the task that removes old versions also adjusts the fillfactor of a busy table, and `verify` took that for DDL and compared the table
again at a later LSN. `VerifyTest` failed on it. `verify` now detects a change to a copy's table by its file and its columns only.

## Many small tables
One table at a time left three of the four jobs idle, at 50 ms a table. Now `--jobs` tables are compared at once, and a semaphore for each server keeps its number of queries as it was.
`verify --rows` of `core`'s 508 tables still took about 16 s on a busy machine. The check that a table was not altered read the catalog rows of every user's type, four times for each table, so its time grew with the square of the tables.
It now follows only that table's types. Neither change was timed by itself.

## The exact rules

The manual has the main cases. These are the finer ones.

Tidemark has to be running. `verify` needs a free replication slot and walsender for a moment, and first waits for the source's
open transactions to end. It then holds a snapshot on the source and each copy until it is done, which delays their vacuuming
like any long query. Values are compared by the hash of their text, and
only keys leave the servers; a table without a key is compared as a multiset, and its rows are shown whole.
Each value in a copy's B-tree and hash indexes is looked up once, and its GIN, GiST and SP-GiST indexes are scanned for rows that they lack.
What it cannot read in full is listed under "Not checked in full" (`unread` in the JSON), and makes the result `incomplete`: an index of those
three kinds or BRIN, one that the planner passes over if Tidemark's role is no superuser, and a column of an accepted `tsquery` or `seg`. `--rows` leaves those out. `xml` and `xml[]` are compared by their stored text.

1. **The definitions:** the list of tables and parents, their names, columns and types, and each parent's members, from the source's own catalogs.
2. **The stored rows** of each table on every copy. On shards they are read once more, to see that each lies where a head would look for it.
3. **What readers get:** each table's and parent's view, on the site's server or its active head, has to have those columns, and exactly
   the rows that are stored for its members. So every table is read three times on the replica, and on shards all its rows pass through the head.
   `--copy` with single copies leaves the head out. A spare head has to have the active one's definitions.
