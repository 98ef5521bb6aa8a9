# The first whole bank day, and what it showed

We ran `./tidemark bench --day --json` at `34f4b8a`, seed 582745963, on 24 of the machine's 32 cores. The other eight ran builds and tests, and we watched the
replica with `perf` and a few queries. Of 3.5 million reads, none was wrong or refused. **But lag and the size of the undo tables did not stay flat.**

Lag p50 / p99 / worst was 173 ms / 19.6 s / 23.3 s, with 382 s above 1 s. The replica took 18.5 cores.

| From second | 0 | 150 | 300 | 450 | 600 | 750 | 900 | 1,050 | 1,200 | 1,350 | 1,500 | 1,650 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| A typical second's p99, ms | 93 | 7,963 | 823 | 93 | 272 | 86 | 586 | 160 | 228 | 71 | 172 | 117 |
| Worst lag, s | 7.5 | 23.3 | 7.0 | 8.6 | 7.3 | 5.4 | 5.1 | 2.0 | 10.3 | 2.9 | 3.9 | 3.4 |
| Undo, GB | 1.1 | 1.9 | 3.0 | 3.5 | 4.1 | 3.9 | 3.4 | 3.4 | 3.3 | 3.3 | 3.3 | 3.3 |
| Tidemark's peak memory, GB | 1.58 | 1.88 | 1.88 | 1.90 | 1.92 | 1.92 | 1.92 | 1.93 | 1.93 | 1.94 | 1.94 | 1.94 |

The two long-running snapshots ended at second 600, but **the replica never recovered**: 195 of the later seconds had a lag above 1 s, including those of the run's deliberate stall.
A sum took 5.3 s on average. Look-ups in the old snapshots took 9.1 times as long as on plain tables, and their sums 2.06 times; all other queries took at most twice as long.

## Three plans that went wrong
All three come from a table with few live rows and a large index, which the planner cannot price.

| What was seen | Cause | Now |
|---|---|---|
| Lag rose to 21 s, with apply on 10 cores, most of it walking an index | `advance()` found its progress row by `ctid`, but also compared `commits`. Estimating five rows, the planner read the channels' whole index for that | The comparison is written so that it cannot use the index |
| In a later, short day, every analytical reader hung for minutes in a join of 100 rows | Vacuum had found the undo table empty. The planner then prices a scan of its whole index like a probe, and did one for each row while the table filled again. Reproduced by `EXPLAIN` on 15 and 18 | `inflate_row_estimate()` sets the statistics to one row for each page |
| The hottest row, in an old snapshot | It fetched every newer version, to find that it could not see it | See [old snapshots](old-snapshots.md#the-holders-own-look-ups) |

Before PostgreSQL 18, `inflate_row_estimate()` needs a superuser, and otherwise does nothing. After an autovacuum it runs up to one clean-up round late. An undo table
that has no pages at all is still scanned for each row of a join, which matters only if it is first filled during that join.

## Why it never recovered
A million accounts, which need 100 MB, occupied 1.9 GB, and their undo table 3.2 GB. So the analytical queries took seconds and overlapped without
a gap, while `Compaction` waited for a gap. The first round of removing old versions took over two minutes, and the task then paused for as long again.
While the old snapshots lasted, it had also re-read the emptied undo table of the large batch in every round, for up to 6 s. It now pauses for 5 s at most, and leaves such a table alone.

| Option | |
|---|---|
| Wait for a gap, as before | Causes no stall, but never recovers under enough analytical queries. Still available: `apply.compact-within = "0s"` |
| **Queue for the lock, and rewrite both tables** | Holds up that table's readers, and the consistent LSN, for seconds. Chosen, when there is much bloat and little live data to copy |
| Move rows to the start of the file in slices, while only writers wait | Truncating the empty end still needs the lock, and sums read it until then. Not built |
| Undo in generations that are truncated | A reader locks every child that it plans, so the old snapshot keeps them all. It would take range partitions, and does nothing for current rows. Not built |

One run each, on 16 cores of a machine with a load average of 90 to 200, so only large differences mean anything. No answer was wrong.

| | `34f4b8a` | New, waiting for a gap | New, queueing |
|---|---|---|---|
| **`--day --seconds 200 --hold 110 --stall 0 --readers 120,10,2`**, whose bursts overload those cores | | | |
| Lag p99 / worst, s | 8.3 / 8.7 | 8.5 / 8.9 | 13.9 / 14.4 |
| Seconds above 1 s | 59 | 80 | 59 |
| Groups through the view, median ms | 1,277 | 1,094 | 206 |
| Locked for, s | | | 6.1 |
| **`--phases lag --seconds 170 --hold 100 --readers 120,8,2`** | | | |
| Lag p99 / worst, s | 0.6 / 1.4 | | 4.5 / 5.1 |
| A typical second's p99 from second 120 on, ms | 113 to 123 | | 62 to 92 |
| Groups, median ms | 268 | | 157 |
| Locked for, s | | | 3.4, 3.9 and 0.7 |

Both had `--set-replica max_wal_size=4GB`. **In these short runs, queueing made the worst lag worse.** In the second, the old code found its gap
after a minute, and did not need to queue. We chose queueing for the long day, where one stall is set against twenty minutes of slow answers and spikes,
and that has to be judged by [the whole day](early-figures.md#readers). The rewrite that held its lock for 3.9 s had to copy the backlog from the one just before it,
so there are now 10 s between two rewrites; that was not measured again.

The first short day (`--time 0.5 --seconds 330 --hold 150`, with the batch) was the worst run: lag reached 52 s, the joins hung as above and had
to be cancelled, and look-ups in the snapshots averaged 150 ms, which is not explained. Also, a `CLUSTER` ran for 10 s, because the estimate of its work left out two million
dead rows that some snapshot could still see. They are now counted.

## The second whole day
At `2fe6e39`, with all 32 cores and not 24, so not all of the gain is the code's: lag p50 / p99 / worst was 22 ms / 6.5 s / 18.4 s, with 105 s above 1 s.
The accounts were locked for 10.3 s, their undo for 5.5 s, and three more times a table for under a second. From second 900 on, undo stayed under 150 MB and not at 3.3 GB,
and a typical second's p99 was 19 to 29 ms and not 71 to 586. So queueing stays the default. It did not help with the 600 s before.

## What is left
- While a snapshot is held, undo and the current rows grow on disk, and scans slow down with them. PostgreSQL keeps those versions whatever we do.
- Queueing should depend on how slow the readers have become, and not only on the waste.
- A table with more than 256 MB of live rows is never rewritten.
