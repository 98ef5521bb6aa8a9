# Draining a backlog, and the slowest group

## The problem
From the queues alone, apply drained `bank` at 0.9 to 1.0 million rows a second and `core` at 0.4. Twice a standby, with capture's start, needs 1.3 million or more.
And on `core` from PostgreSQL the median lag was 40 ms, where the generator gave 16.

**The floor.** One connection writes an insert of the bank in 3.6 µs and an update in 17 to 20, so a million rows a second are 10 cores. On 24 connections they took 16.
Plain tables, with no undo at all, [reached 1.37 million](replica-layout.md).

## What an update costs
[`Bulk.java`](experiments/draining/Bulk.java): one backend's CPU for a change of a million skewed accounts, and the WAL records with the collector's. Medians of seven rounds, on an overloaded
machine. The two halves are two runs. The collector takes 2 to 3 µs more.

| Changes in a batch | | µs | Records |
|---|---|---|---|
| 1,000 | As it was | 20.3 | 4.65 |
| | `key = n.key`, which [an old snapshot](old-snapshots.md) forbids | 18.3 | 4.66 |
| | `unnest` in the select list; no quotes in the literals | 19.9; 19.1 | 4.7 |
| | Undo's index on the key alone, which an old snapshot forbids too | 16.7 | 4.54 |
| | No index on undo; no undo | 14.6; 12.7 | 3.49; 1.74 |
| | No versions within a batch, against rule 6 | 17.8 | 4.54 |
| 4,000 | As it was | **16.9** | 4.35 |
| 16,000 | As it was; no versions within a batch | 11.6; 11.3 | 3.89; 3.30 |
| 100 | As it was; fillfactor 90 after a load at 85; after one at 80 | 24.7; **21.9**; 21.2 | 5.18; 4.56; 4.31 |
| 1,600 | As it was; fillfactor 90 | 17.4; **15.4** | 4.85; 4.31 |

## What was built
| Change | Why | Gain by itself |
|---|---|---|
| A table that is mostly updated gets fillfactor 90 | PostgreSQL prunes a page that is fuller than its fillfactor, so after nearly every update | Above. In the product, 5.2 to 4.8 million records for 2.4 million rows |
| A backlog's batches double while turns are quick, from 160 kB to the channel's share of a twentieth of the heap (`BacklogBatch`) | Sorted neighbours share pages | Above |
| A batch keeps no object for a row (`PackedVersions`), and is encoded in pieces, in one buffer | Or larger batches would not fit the heap | Not measured |
| The collector deletes 512 pages at a time | No page of any table is pruned while its transaction is open | Not measured. With the rest, 99% of updates stayed on their page in one run and 92% in another, against 92% |
| A group of up to 100 tables divides its work at 10 units of effort for each table, not 24, and a wide row counts more | One group had twice the work of the others, on one connection | The two together: `core`'s median, below |
| In-step mode's limit counts in a channel's effort | In a backlog each channel took a turn of its own, for some 15 rows | `core` with a skew of 256 kB, on starved cores: 85 to 61 µs a row on the replica, 46 to 28 in the JVM |

## In the product
32 idle cores, **one run each**, of 7 to 9 s, with [tracing](experiments/draining/trace.patch). `core` had `--size 0.3`, and no DDL in the seconds whose lag counts. The replica's cores include
the checker's, which are 0.6 on `bank` and 1.3 on `core`.

| | Before | After |
|---|---|---|
| `bank` from the generator, queued | 1,021,000 rows/s on 16.2 cores; the JVM is paused for 6% | 1,047,000 on 13.4; paused for **31%** |
| The same with a young quarter, `-Xms512m`, regions of 4 MB and 8 GC threads | | 1,112,000 on 15.3; paused for 7% |
| Four times the bank's load: p50 / p99; cores | 24 / 54 ms; 10.6 | 24 / 47; 9.8 |
| `core` from PostgreSQL, queued | 403,000 on 12.3 | 420,000 on 12.4 |
| `core` from PostgreSQL: p50 / p99; cores | 43 / 88; 7.7 | **29** / 79; 8.1 |
| The same on 2,000 tables | | 43 / 88; 8.2. Apply's backends had 992 MB of their own |

The age of the newest commit that has passed each stage, on `core` from PostgreSQL, in ms at the median and p99. The floors are [those of `bank`](writing-before-the-gate.md#the-budget).

| Stage | Before | After | The floor of that step |
|---|---|---|---|
| Turn begun | 6.3 / 26 | 4.7 / 21 | 1.5 to decode and push |
| Gate passed | 9.2 / 33 | 7.5 / 27 | 0.9 after sending |
| Written, by the median turn | 12.0 / 35 | 9.6 / 29 | 3 after its beginning, for 80 rows in 20 statements |
| Committed on all channels | 26.7 / 54 | 16.7 / 45 | 0.1, if all turns were alike |
| Lag of all commits | 42.7 / 88 | 29.4 / 79 | The source's commit, whose p99 was 20 to 25; publishing; half a flush interval |

## What is left
- **The JVM's pauses take back the gain in rows a second.** G1 misses its pause goal in a backlog, shrinks the young generation to 25 MB, and so pauses all the time. `-XX:G1NewSizePercent=25` should end that,
  but with it `run` ran out of memory once on a huge row in `OversizedMessageTest`. So none of those options was kept. They may suit a node that only applies.
- **One group still has twice the work of the others** on `core`, and in a drain some channels end long before the last. We take that group to have two of the day's partitions, which had no past writes when the plan was made. That was not checked.
  The planner could give a partition the weight of its siblings.
- **A key update with an unchanged TOAST value** ends both channels' batches, and makes its turn wait for the gate. That is at most 4% of `core`'s turns. Letting the sender go on would by our estimate only halve a burst's turns, since the receivers still wait for each other.
- **The profile of a paced `core` is flat:** B-tree inserts 14%, the executor's start 15%, parsing rows 8%. `advance()` has 14% at a tenth of the rate, and only a seventh of that is PL/pgSQL.
- **A large value is still copied to undo.** An insert always fetches an external value, so undo could only refer to it, and every reader of undo would have to follow that: the views, cut-offs, `verify`, rebuilds, revocation and promotion.

## Other modes on `core`
Each ran once, on 200 tables and 1,500 transactions a second, on four starved cores, so their times say nothing. No read was wrong, and every row was equal at the end.

| From | |
|---|---|
| PostgreSQL, with DDL | Two shards; two shards with a skew of 256 kB; `run` with a skew of 1 s and a cap of 8 MB |
| The generator | A stall of 30 s with a cap of 16 MB, after which the lag was gone within a second |

The bench does not watch the skew, or whether capture was throttled. **On data that is not in memory** ([`cold.py`](experiments/draining/cold.py) as it then was, five million accounts, the same starved cores),
480,000 rows took 21.2 s, 8.6 of them to start, and a standby 5.1: a ratio of 0.24, or 0.4 while running.

## Wrong guesses
- We took the rows' objects for the cause of the pauses. Without them, larger batches paused five times as much: the frames themselves survive a small young generation.
- We expected much from keeping no versions within a batch. It gains 3 to 12% of an update, and would end rule 6.
- WAL insertion looked like the limit while the host took processors away: up to 11 of 24 connections waited for it, also with 256 MB of `wal_buffers`. On a quiet host it is 2 to 3.
- We suspected the collector and plan invalidations of `core`'s median. It was the slowest group.
