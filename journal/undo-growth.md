# Why undo grew through a day

## The problem
In [half an hour of `core`](core-day.md) with readers and two pinned reports, undo grew by 300 MB a minute, to 9.1 GB, and single seconds late in the run had a lag of 7 to 10 s.
[`run.py`](experiments/undo-growth/run.py) plays a short day, and samples the sizes and what each session does. With 90 tables, each has been the hottest once after 260 s, and not after 1,490.

## The causes

| Finding | Evidence |
|---|---|
| **A file keeps the size that it reached while its table was hot,** and another table is hot every 3 s. Only undo above 64 MB, and current rows above 128 MB, were compacted | The side tables' undo grew from 109 to 684 MB in 240 s, while the pins needed 135 MB at the end, the accounts' share included. In the day, the slope fell by more than half at minute 24, when each table had had its turn |
| **The current rows grow in the same way,** and readers scan those too | The updated side tables grew from 373 to 785 MB, with no more rows |
| **A pin holds no snapshot, but each of its statements does.** A report's scan took 7 s, and a pass of the collector with its pause 10 s. A vacuum cannot remove what its own pass has deleted | So a hot table holds 20 s of versions. The day's 9.1 GB are some 25 MB for each of its 350 updated tables |
| **A compaction queued behind a report's scan, and the workers behind it** | The accounts' undo was locked for 7.7 s, and the lag was 6.9 s |
| The collector's deletes were counted after the vacuum that had removed them | An undo table with 50 rows showed none live and 2,000 dead, for good. The rule for a compaction counts dead rows |
| What a vacuum could not remove stayed until the table's next insert | By reading |

Nothing grew with the rolls of partitions: no retired storage was left, and the system catalogs went from 16 to 20 MB.

**The roofline.** Undo needs one version of each changed row for each pin, and the versions of the last 20 s. Giving a file's space back takes an exclusive lock, for as long as its rows are copied.

## Options

| Option | |
|---|---|
| Vacuum's truncation | The pins' versions lie all over the file, and indexes never shrink |
| A lower threshold in bytes | A table that stays busy would be copied again and again, with no bound on the time |
| Shorter passes, on a whole core | Halves the peak at most, since the scans take as long. Not built |
| `REINDEX CONCURRENTLY`, and moving rows to the file's start | Waits for every report's statement, and still needs the lock to truncate. Not built |
| **Compact a file that has held at most half its peak of rows for 20 to 40 s** | Chosen (`CompactionSchedule`), for undo and current rows alike. A file above 64 MB need not wait. It needs no estimate of a row's width, and counts TOAST |

Such a compaction copies at most 50,000 rows and 16 MB, waits 50 ms for its lock, and is cancelled after 500 ms. Together they get a twenty-fifth of the time, in the collector's pauses.

A compaction of undo now *insists* only if the file is above 128 MB and larger than the table's current rows, so that it at least doubles a scan. It then queues for the parent,
which readers lock and workers do not. And it copies up to 500,000 rows only if they have stayed for 20 to 40 s. Before, it copied as many at once after a backlog, which by reading explains a lock of 1.2 s that had been seen.

## What it gained
[`moving-load.sh`](experiments/undo-growth/moving-load.sh) has only the hot spells, on 100 tables, beside a pinned report whose statements take 7 s. One run each, side by side on four busy cores.

| After seconds | 30 | 60 | 90 | 120 | 150 | 180 | 210 | 240 |
|---|---|---|---|---|---|---|---|---|
| Undo before, MB | 106 | 211 | 318 | 422 | 525 | 624 | 726 | 824 |
| **Undo now** | 107 | 169 | 213 | 201 | 148 | 185 | 152 | 186 |
| Current rows before | 207 | 321 | 409 | 520 | 628 | 736 | 852 | 955 |
| **Current rows now** | 213 | 333 | 331 | 297 | 365 | 291 | 409 | 270 |

Scanning all tables read 202,000 pages at the end, and now reads 50,000. Readers that cost more each minute are our best explanation for the day's late lag, but no run was long enough to show that.
The 130 compactions took a median of 34 ms and at most 524, which includes removing the old files after the lock is gone. None was given up. The lag's median was 49 ms in both runs. The machine's load was above 100, so its p99 says nothing.

The rule for insisting was measured by itself, with the first version, in `run.py --tables 90 --rate 12500` on 16 quiet cores each: the stall of 6.9 s was gone, and the accounts' undo stayed at 332 MB where it had fallen to 100.
The other changes were not measured apart.

## Large values
The goal was 2,000 updates of a counter beside 250 kB, visible in 1 s, with WAL that follows the change. **It stays missed.** These figures are from four busy cores.

| [`large-values.sql`](experiments/undo-growth/large-values.sql), three runs | Time | WAL |
|---|---|---|
| Tidemark, until visible ([one run](experiments/statements/costly-changes.sh)) | 3.1 s | 514 MB |
| PostgreSQL alone, updating and copying the old versions | 3.3 to 3.9 s | 510 MB |
| The same, if undo only referred to the value | 13 to 22 ms | 0.6 MB |

So Tidemark adds nothing to the copy, and only a reference can meet the goal. Any text column can hold a large value, so every such table's view would have to follow references:

| A look-up that is planned each time, µs | By key | By an indexed text column |
|---|---|---|
| As now | 36 to 44 | 44 to 49 |
| A `CASE` for the column | 55 to 75 | 84,000 to 104,000 |
| A second branch of a `UNION ALL` | 63 to 107 | 74 to 132 |

A change of the value, or a delete, would also have to find the versions that refer to it. Cut-offs, `verify`, rebuilds, revocation and promotion would all have to follow references. It was not built.

The same run deleted 20,000 rows beside a GIN index in 1.1 s, with 0.4 s of apply's CPU and 50 MB of WAL, the source's included. That was 11 s and 300 MB in the first release.
The work tables of `pg_repack` are skipped, which `WritesTest` shows with a schema of that name; the extension itself was not run again.

## Data that is not in memory
[Reading ahead was tried](statements.md#data-that-is-not-in-memory): it gains 1.6 times on four connections, and nothing on the 24 that a backlog gets. The disk explains that.
[`random_reads.py`](experiments/undo-growth/random_reads.py) got 6,500 pages a second from it with one read in flight, 20,000 with four, 42,000 with 24, and no more with 96, on four busy cores.
An update reads a page of the heap and often one of the index, so the limit is 21,000 to 42,000 updates a second, and 24 connections make 26,000.
A standby made 92,000 in an earlier trial, since the WAL brings it the pages. So on this disk the ratio cannot pass 0.45, however early the reads begin.

## Wrong guesses
- We suspected the pins. They kept a half of undo after the batch, and a sixth at the end.
- The first version compacted at the end of a pass, with a tenth of a second for each. Passes took 10 s and not 1, so it did 19 tables in 270 s and barely slowed the growth.
- We trusted the server's count of an undo table's live rows. A vacuum that skips empty pages extrapolates from `inflate_row_estimate()`, and found 10,001 rows in an empty table.

## What is left
- A large table that reports scan without a gap keeps its undo's file, up to the size of its current rows. That does not grow.
- A compaction of current rows above 128 MB still makes the workers queue with it, since `VACUUM FULL` cannot follow a `LOCK`.
- The collector has one session. At half the bank's load on saturated cores it was already busy for half the time, a third of that in `VACUUM`.
