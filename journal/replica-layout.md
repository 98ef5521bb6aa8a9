# The replica keeps current rows, an undo table and a view

## The problem
Forty workers commit at forty different moments. When they wrote to plain tables, 34 of 122 reads did not balance. An
ordinary SQL client has to see one LSN's state, on a PostgreSQL with no C extension and no proxy in front of it.

## Options
Every candidate stamps rows with the LSN that wrote them, and has a view pick the version at the consistent LSN. That
LSN is a row in the same database, so it is read in the statement's own snapshot, and one update of it reveals all
channels at once. They differ in where old versions live. From [the trial](experiments/layout/RESULTS.md), where repeats
differed by up to 25%:

| | Cores at 120,000 rows/s, 40 connections | Flat out, k rows/s | Key look-up | Sum of 1M rows | Wrong reads |
|---|---|---|---|---|---|
| Plain tables | 2.2 | 1,370 | 0.17 ms | 47 ms | 34 of 122 |
| All versions in one table | 3.7 | 700 | 0.15 ms | 69 ms | 0 of 631 |
| **Current rows, and an undo table** | **3.0** | **805** | **0.27 ms** | **73 ms** | **0 of 772** |
| Append only | 3.1 | 630-688 | 0.23 ms | 576 ms | 0 of 56 |

The append-only layout is too slow to read. The other two were close until the table grew to ten million accounts: removing old
row versions then took 11.8 s of CPU in 23 s for the single table (4.2 s with one more index), and 0.9 s for the undo table,
whose size follows the rate of change and not the size of the data.

## The choice
Rows are updated in place, the replaced version goes to an undo table, and a view under the source table's name unites
the two. Removing old versions needs no lock and no grace period, since a snapshot that sees them deleted also sees the consistent LSN
that made them unnecessary.

Channels share connections: on 8 in place of 40, the same load took 1.4 cores and not 3.0, because each commit costs the
server about 100 µs. Workers do not wait for fsync. The publisher's synchronous commit flushes their work before anyone
can see it.

## What it costs, and wrong guesses
- **An old snapshot is the main danger.** One reader that stayed open for 33 s took apply from 1.4 to 5.3 cores. Plain
  tables suffer too (1.1 to 4.4). See [what was done about it](old-snapshots.md).
- **The planner misjudges joins through the trial's view:** 18 to 46 million rows for a true 80,000. A later try, whose
  code was not kept, had both tables inherit from one empty, analyzed parent and hid the LSN test in a `CASE`. It
  estimated 79,374 rows and ran in 103 ms, against 98 on plain tables, but cannot use the LSNs as index bounds.
- Without indexes on the undo table, apply is a quarter faster, but a key look-up takes 58 ms once the consistent LSN has
  been held for 30 s.
- With the filter inside each branch of the union, a small join took 74 ms and not 1.3.
- We expected `COPY` to be the cheap way to insert. At the bank's pace it cost 3.6 cores against 3.0, for its round trips.
- `TRUNCATE` cannot be replayed as it is: an older snapshot saw an empty table.
- The trial had no crashes in it. It shows that the layout is fast and that reads are whole, and nothing about recovery.

## Approximate indexes

The manual has the main cases. These are the finer ones.

A GIN index, or one of an extension's access method such as pgvector's HNSW, is built only on the current rows, also if it is declared; older versions are scanned. If the source has
pgvector, the replica also gets `hnsw.iterative_scan = strict_order`, so that a search goes on past rows that are not yet published, up to
`hnsw.max_scan_tuples` of them. Those rows are in the index's graph, so a search may miss other near rows than it does on the source.
