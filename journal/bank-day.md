# The first whole bank day, and what it showed

`./tidemark bench --day --json` at `34f4b8a`, seed 582745963, on 24 of the machine's 32 cores. The other eight ran builds and tests, and the
replica was watched with `perf` and a few queries. No answer was wrong or refused, of 3.5 million. **Lag and undo did not stay flat.**

Lag p50 / p99 / worst was 173 ms / 19.6 s / 23.3 s, with 382 s above 1 s. The replica took 18.5 cores.

| From second | 0 | 150 | 300 | 450 | 600 | 750 | 900 | 1,050 | 1,200 | 1,350 | 1,500 | 1,650 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| A typical second's p99, ms | 93 | 7,963 | 823 | 93 | 272 | 86 | 586 | 160 | 228 | 71 | 172 | 117 |
| Worst lag, s | 7.5 | 23.3 | 7.0 | 8.6 | 7.3 | 5.4 | 5.1 | 2.0 | 10.3 | 2.9 | 3.9 | 3.4 |
| Undo, GB | 1.1 | 1.9 | 3.0 | 3.5 | 4.1 | 3.9 | 3.4 | 3.4 | 3.3 | 3.3 | 3.3 | 3.3 |
| Tidemark's peak memory, GB | 1.58 | 1.88 | 1.88 | 1.90 | 1.92 | 1.92 | 1.92 | 1.93 | 1.93 | 1.94 | 1.94 | 1.94 |

The two old snapshots ended at second 600, and **the replica never recovered**: 195 of the later seconds saw a lag above 1 s, the stall's among them.
A sum took 5.3 s on average. Look-ups in the snapshots took 9.1 times as long as on plain tables, and their sums 2.06; all else was within twice.

## Three plans that went wrong
All three come from a table with few live rows and a large index, which the planner cannot price.

| What was seen | Cause | Now |
|---|---|---|
| Lag rose to 21 s, with apply on 10 cores, most of it walking an index | `advance()` found its row by place, but also compared `commits`. Believing in five rows, the planner read the channels' whole index for that | The comparison is hidden from the index |
| In a later, short day, every analyst hung for minutes in a join of 100 rows | Vacuum had found undo empty. A scan of its whole index then costs as much as a probe, and was done for each row, while undo filled again. Reproduced by `EXPLAIN` on 15 and 18 | `seem_filled()` tells the planner of one row to a page |
| The hottest row, in an old snapshot | It fetched every newer version, to find that it could not see it | See [old snapshots](old-snapshots.md#the-holders-own-look-ups) |

Before PostgreSQL 18, `seem_filled()` needs a superuser, and otherwise does nothing. After an autovacuum it comes up to a round late. An undo table
that has no pages at all is still scanned for each row of a join, which matters only if it is first filled during that join.

## Why it never recovered
A million accounts, which need 100 MB, lay in 1.9 GB, and their undo in 3.2 GB. So the analysts' queries took seconds and overlapped without
a gap, and `Compaction` waited for a gap. The collector's first round took over two minutes, and it would then rest as long.
Under the snapshots it had also read the batch's emptied undo again in every round, for up to 6 s. It now rests 5 s at most, and leaves such a table alone.

| Option | |
|---|---|
| Wait for a gap, as before | No stall of our own, and no recovery under enough analysts. Still there: `apply.compact-within = "0s"` |
| **Queue for the lock, and rewrite both tables** | Holds up that table's readers, and the consistent LSN, for seconds. Chosen, for much waste and little to copy |
| Move rows to the front in slices, while only writers wait | The empty end still needs the lock to be cut off, and sums read it until then. Not built |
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
after a minute, and had no need of it. It was chosen for the long day, where one stall is set against twenty minutes of slow answers and spikes,
and that has to be judged by [the whole day](../docs/performance.md#readers). The lock of 3.9 s copied the backlog of the one just before it,
so there are now 10 s between two; that was not measured again.

The first short day (`--time 0.5 --seconds 330 --hold 150`, with the batch) was the worst run: lag reached 52 s, the joins hung as above and had
to be cancelled, and look-ups in the snapshots averaged 150 ms, which is not explained. It also had a `CLUSTER` run for 10 s, because two million
rows that were dead, but not yet to every snapshot, had not been counted. They are now.

## The second whole day
At `2fe6e39`, with all 32 cores and not 24, so not all of the gain is the code's: lag p50 / p99 / worst was 22 ms / 6.5 s / 18.4 s, with 105 s above 1 s.
The accounts were locked for 10.3 s, their undo for 5.5 s, and three more times a table for under a second. From second 900 on, undo stayed under 150 MB and not at 3.3 GB,
and a typical second's p99 was 19 to 29 ms and not 71 to 586. So queueing stays the default. It did not help with the 600 s before.

## What is left
- While a snapshot is held, undo and the current rows grow on disk, and scans slow down with them. PostgreSQL keeps those versions whatever we do.
- Queueing should depend on how slow the readers have become, and not only on the waste.
- A table with more than 256 MB of live rows is never rewritten.
