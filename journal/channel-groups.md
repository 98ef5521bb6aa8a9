# Groups of channels with their own connections

## The problem
[Any connection took any channel](apply-connections.md), and with more tables than channels each table lay on four neighbouring ones. So all 24 connections planned
all tables, and a table's rows of one flush went into up to four statements. A statement costs about 40 µs before its first row, and a wide row 16 µs.
The scheduler went round-robin, and lived in `node`, where the simulation did not run it.

**The floor.** At 120,000 rows a second `core` writes some 150 of its tables in each flush of 5 ms. One statement for each makes 1.2 cores, and the rows 1.9.

## Options
| Option | Verdict |
|---|---|
| Each table on one channel | A table that turns hot gets one core: 31,000 wide rows a second, against 44,000, in a prototype |
| One batch of all channels, divided by table among the connections | Not built. A channel's rows and its position must commit together |
| Groups stored in the plan | Not built. An installation of the first release would have none |
| **Five neighbouring channels are a group, whatever the plan** | Chosen. A new plan puts each table on one group. An old plan's table lies on 1.6 groups on average, and a table that is created later on 2.4 |

- **With few tables, groups are merged,** down to one for fewer than 32. Eight transactions for each flush would only cost the bank's three tables.
- **A group divides its work only if each part has 24 units of effort for each table** that its turns have lately had. It counts the tables that are written, so three hot
  tables among 2,000 idle ones get several connections at once.
- **A connection serves its own group first.** If the most urgent channel could take any connection, all would soon have all plans again. A group borrows only
  for a large part, beside a channel that has failed, or when it is eight turns behind on each connection. A group's first connection is never lent.
- **The channel that is furthest behind goes first.** Round-robin gave a busy channel no more turns than a quiet one.
- **A spare connection is replaced after 30 idle seconds,** if it has planned 20 tables. After the start on 2,000 tables, the 16 spares held about 0.5 of 1.0 GB. The saving was not measured.
- **A group stays on one apply node,** if each node gets at least two. Not measured.

## Measured
`core` from the generator at 120,000 rows a second, `--size 0.2 --cluster run`, 10 to 15 s. These are single runs on 32 cores **at a load average of 35 to 55,** so the lag says little.
All have the prepared statements, and [write before the gate](writing-before-the-gate.md). The replica's cores include the checker's 0.25.

| | p50 / p99, ms | Replica: cores | Peak MB |
|---|---|---|---|
| 500 tables, old plan, no groups | 23 / 83 | 7.4 | 3,255 |
| Old plan, groups | 26 / 103 | 6.6 | 1,425 |
| New plan, groups | 21 / 78 | 6.0 | 1,240 |
| 2,000 tables, new plan, groups | 19 / 56 | 6.75 | 2,669 |

On 2,000 tables apply took 5.4 cores for 1,400 transactions a second, with 20 tables each.

## A backlog
Draining 7 million queued rows of `bank`, the 24 connections spent a fifth of their time reading the queue. A channel now reads its next frames while the last are written:
632,000 rows a second without, and 778,000 with, in one run each at a load average of 50.

The JVM was paused for 16 to 35% of that drain. Each pause copies all batches that are being written, and their buffers were humongous objects. At a load average of 95:

| | Paused, of 6 s | Peak MB | Rows a second |
|---|---|---|---|
| Batches of 512 kB | 1.3 s | 981 | 460,000 |
| **128 kB** | **0.3 s** | 785 | 462,000 |
| 512 kB, a young generation of at least 40% | 1.8 s, with failed evacuations | 979 | 496,000 |
| and regions of 4 MB | 0.9 s, likewise | 1,002 | 563,000 |

The rates differ by less than the noise. A batch then got 8 kB for each table, from 160 to 512 kB; [now it grows with the backlog](draining.md). On the replica a quarter of the active backends waited to insert WAL.

With both changes, 32 idle cores drained 9.6 million queued rows at 911,000 a second, with 15.7 cores on the replica. With 36 connections it was 861,000. Including capture and its start of 3.2 s, it was 583,000.

## One progress row for a transaction: not built
A backend's CPU time for a transaction that writes nothing else, with warm caches ([the trial](experiments/hot-path/progress-rows.py), two runs). An empty one takes 20 to 30 µs.

| Channels | `advance()`, µs | One row for all |
|---|---|---|
| 1 | 111, 127 | 41, 43 |
| 5 | 168, 199 | 52, 56 |
| 10 | 234, 250 | 71, 80 |

That would save 0.13 cores on `bank` and 0.18 on `core`, and perhaps twice that with cold caches. But a channel's row is also its fence: a new worker's claim must conflict with the old worker's
open transaction. And some 25 statements of promotion, rebuilding and resync read those rows. Most of the cost is fixed, so a leaner `advance()` should be tried first.

## Wrong guesses
- A channel whose batch had been full used to get a turn to itself. That seemed needless once the channel furthest behind fills the batch first. The simulation then found
  a channel that waited for a moved row, filled each small batch with a revocation, and so kept out the sender for ever. After three such batches a channel goes alone again.
- We expected 2,000 tables to cost much more than 500. With Zipf's law a flush has hardly more of them.
