# Figures from before the first release

[Performance](../docs/performance.md) has the present ones.

Unless stated otherwise, figures are from one virtual machine with 32 cores (AMD EPYC), ext4 with fsync on, Java 25, PostgreSQL
18, the cluster shape `small`, 40 channels, and skewed keys. In none of these runs did Tidemark give a wrong answer or refuse a
read. [The bench](../docs/internals/bench.md) says what the figures mean. [Scale](many-machines-figures.md) has results from many machines,
[a source across a network](many-machines-figures.md#a-postgresql-source-across-a-network) and [how to size a cluster](many-machines-figures.md#sizing-a-cluster).

On this page:

- *The bank's load* is the [workload](../docs/internals/workloads.md) `bank` at 25,000 tx/s, or 120,000 rows/s.
- *The generator* is a synthetic source that sends the same replication messages as PostgreSQL.
- *The checker* is the test client that reads the replica and verifies each answer.
- *The peers* are PostgreSQL's own alternatives: one subscription, four subscriptions with row filters, and a physical standby.
- *The baseline* is an [earlier version of Tidemark](baseline.md).
- *Undo* is the tables in which the replica keeps replaced row versions.

## The goals
**These are the first round's figures. They were taken with logical decoding, and with the source on the loopback interface, which flatters it.**
[Physical and logical decoding](#physical-and-logical-decoding) has the newer ones, with the source in a network namespace.

**Each goal is judged by its worst run,** which is in bold. Every run is listed, in order. The commit is `2fe6e39`, but † marks
`00a9759`, shortly before it.

| Goal | | Measured |
|---|---|---|
| [Lag from PostgreSQL](#lag): p99 at most 50 ms | **Missed** in every run | 390, 404, **669** ms; uniform **673**, 164, 343; shorter runs 177, **269**, beside a standby's 7.7, **9.8**; on another machine 88, 74, **148** |
| [Lag from the generator](#from-the-generator): p99 at most 25 ms | **Missed** in one run of six | **26.7**, 24.0, 24.6 ms; uniform 22.2, 22.0, **24.9** |
| The same: p99.9 at most 100 ms | Met | **40.1**, 30.4, 34.2 ms; uniform 28.7, 30.2, **34.8** |
| [Draining PostgreSQL](#draining-a-backlog): 3 times one subscription | Met | **3.3**, 3.5, 4.1 times |
| The same: 85% of the rate of decoding alone, with the output discarded | Met against a walsender, **missed** against SQL | **192%**, 203%, 247%; and **68%**, 73%, 70% |
| Draining from the queues faster than a standby replays | Met | 1.40, 1.54, **1.36** times, on ten times the cores |
| 600,000 rows/s from the generator with p99 under 1 s | Met | **211**, 92.7, 171 ms |
| [The large batch](#the-large-batch) from the generator: worst lag 5 s | **Missed** | **6.0**, 5.4, 5.7 s |
| The same from PostgreSQL: half a subscription's | **Missed** in one run of three | 44%, 42%, **56%** † |
| Tidemark, its queue and the replica on 5 cores | **Missed** with the checker's reads; met from the generator without them | With: **5.67**, 5.33, 4.83; uniform 5.03, 4.65, **5.05**; from PostgreSQL 5.73, 5.47, **6.03**. Without: **4.96**, 4.64, 4.20; uniform 4.39, 4.05, **4.42** |
| Near zero when idle | Met | 0.12 cores, in [one run on an earlier commit](hot-path.md#what-is-left) |
| [The source keeps](#what-the-source-keeps) 90% of its throughput | **Missed** in two runs of four | 89% †, **81%** †, 94% †, 96% |
| [The initial sync](#the-initial-sync): twice as fast as one subscription | Met in two runs; **missed** earlier, on untouched memory | 2.6, **2.4** times † |
| [200 readers](#readers): each kind within twice plain tables | **Missed** | Look-ups 2.04 to 2.10 times; in old snapshots 3.5, and sums there 2.6; the rest under 2 |
| 200 readers: lag p99 within twice the p99 without readers | Met without old snapshots, **missed** with them | 34 to 49 ms and 561, against 26 to 37 |
| [The bank day](#the-bank-day) stays flat | **Missed** while the snapshots are held | p99 6.5 s, worst 18.4 s, 105 s above 1 s; undo 4.4 GB and then 0.1; memory flat |
| Aggregates get faster with shards | Met [up to ten shards](many-machines-figures.md#aggregates) | A sum took 1,092 ms on one shard, 246 on ten and 404 on thirty, on an earlier commit |

The runs are short, and the machine's host has other tenants. Its memory was [written once beforehand](#the-initial-sync). Tidemark,
[the baseline](baseline.md) (`c4e923e`) and the peers ran in turn, each round with a fresh seed. Cores are medians, as
source / Tidemark and its queue / replica, and the replica's include the checker's reads.

## Where we lose
- **Lag is higher than a standby's at any load,** and higher than one subscription's while that keeps up. They take 2 to 3 ms at
  the median. Tidemark has two more fsyncs and a walsender's decoding on its path.
- **The bank's load from PostgreSQL leaves no headroom.** One walsender
  [needs nearly a whole core](reading-the-walsender.md#where-the-lag-from-postgresql-is) for it, so catching up after
  any brief delay is slow. With the large batch on top, lag reaches 26 to 46 s.
- **A standby drains a backlog on the source** over 1.4 times as fast, because nothing has to be decoded.
- **Cores.** Draining three to four times as fast as one subscription takes seven times its cores.

**Not measured:** the peers, the drains, the batch and 600,000 rows/s with uniform keys; the baseline with the batch, and with uniform keys from PostgreSQL.

## Physical and logical decoding

The physical figures are from when that decoder's rows were published unchecked.
The source is in a network namespace, on the same machine and disk as the rest. Every run is listed, the worst in bold, and none had a wrong read.
The commit is `888e7c52`; † marks runs shortly before it, with the same decoder and a thread that traced it.

```
B='./tidemark bench --source postgres --source-network namespace --warm-up 12 --seconds 20'
$B --set decoding=physical --phases lag,drain --peers physical
$B --set decoding=physical --phases lag --peers none --batch 5000000                 # and with --kill-capture 15
$B --set decoding=physical --phases lag --peers none --width 100 --rate 84000 --tellers 20 --keys uniform
$B --set decoding=physical --phases source --peers physical
$B --phases lag --peers none
```

| Goal | | Measured |
|---|---|---|
| Lag at the bank's load: p99 25 ms, or twice a standby's | **Missed** | **32.2**, 30.2, 31.2 ms, beside a standby's 6.6, 6.7, 6.7; p50 17 to 18. Uniform keys: 29.1. [Where it goes](decoder-handover.md#where-the-lag-is) |
| The batch: p99 250 ms while it is open | Met in two runs | **110** †, 108 ms. The source needed 34 and 36 s for it. The worst lag, after its commit, was **9.0** and 8.7 s |
| All of it queued within 0.1 s of its commit | Met, unless two earlier runs count (see below) | 62 †, 72, **72** ms; the first and the last in runs with a kill |
| Following again 5 s after a kill of capture in the middle of it | **Missed** | 13.4 †, **15.4** s. [Why](decoder-handover.md#starting-without-a-scan) |
| 400,000 rows/s with p99 under 250 ms | **Missed** in two runs of three | 403,000 rows/s in each, with **865** †, 79, 635 ms. Each miss is one stall of under a second, which was not traced; the other seconds had at most 108 ms |
| A backlog drains faster than on a standby | **Missed** | 465, **411**, 447 thousand rows/s against 497, 464, 511; and 443 against 402 †. Tidemark's 10 to 12 s include 3.5 to 4.7 s of starting |
| The same on at most 0.3 of the source's cores | **Missed** in one run of four | 0.22, **0.39**, 0.24, 0.21 †; a standby takes 0.11 to 0.13 |
| The source's highest rate is 97% of what it is with a standby | **Missed** | **81%** † on the shared machine; 100%, **87%**, 96%, 87% on a machine of its own |
| Logical decoding: p99 100 ms at the bank's load | **Missed** | 74 †, **441**, 113 ms. Its ceiling is one walsender's 160,000 rows/s (`--phases drain,decode`, one run) |

The runs with wide transactions, uniform keys or logical decoding had `--warm-up 10 --seconds 15`. Not counted above: the batch's first runs, which still scanned the WAL after a kill, and two
queueing times of 475 and 701 ms, taken when the bench's first request for the status was still inside the measurement. No standby ran beside the batch or the wide transactions.

On `04b45fe`, three more runs in turn gave a p99 of **33.6**, 33.6 and 33.4 ms with physical decoding, beside a standby's 7.1, 7.7 and 6.7; and 249, 434 and **579** ms with logical decoding.
Earlier commits had 117, 442 and 278 ms with logical decoding. On a noisy host they had **849**, 136 and 682 in runs of 12 s, beside one subscription's 17.0, 8.1 and 14.3 s and four
filtered subscriptions' 366, 1,253 and 115 ms. Those four tore 14 of 4,596 look-ups, 467 of 4,766 and 1 of 5,255.

**Across a network.** Three virtual machines ran the source (8 cores), `tidemark run` (4) and the replica (8), at the bank's rate with uniform keys. The lag is that of one more row
every 10 ms, over 16 s ([the program](experiments/walsender)). After the first two rows, `verify` found no difference.

| Round trip to the source | Decoding | p50, ms | p99, ms |
|---|---|---|---|
| 4 ms | Physical | 19, 17, 17, **33** | 40, 66, 27, **92** |
| 4 ms | Logical | **35**, 35, 32, 33 | 116, 118, 65, **122** |
| 15 ms | Logical | **87**, 84, 85 | 180, 218, **225** |

Without [its pacing](reading-the-walsender.md#across-a-network), logical decoding was 2.2 to 2.6 s behind there. The source's highest rate was taken on those machines too, on PostgreSQL 15, in
runs of 8 s with 12 connections: 59, 61, 65 and 44 thousand tx/s with Tidemark, each followed by a run with a standby, which had 59, 71, 68 and 51. The difference was not traced.

## From PostgreSQL
### Lag
```
./tidemark bench --source postgres --phases lag --warm-up 15 --seconds 30 --peers none     # and with --keys uniform
./tidemark bench --source postgres --phases lag --warm-up 10 --seconds 15 --peers native,filtered,physical
```
The source sustains the bank's load because the load's connections
[commit overdue transfers together](loading-the-source.md); the baseline gets the same load by
[a patch](experiments/baseline-load.patch). The source's own commits had a p99 of 6 to 16 ms, which is part of every
figure.

| ms | p50 | p99 | p99.9 | Worst | Cores |
|---|---|---|---|---|---|
| Tidemark, 30 s | 47.5, 28.0, **140** | 390, 404, **669** | 434, 430, **685** | 443, 441, **694** | 6.8 / 1.6 / 4.1 |
| Baseline, 30 s | 27.2, 91.8, **2,101** | 159, 278, **2,511** | 209, 292, **2,523** | 218, 306, **2,533** | 6.8 / 2.5 / 3.7 |
| Tidemark, uniform, 30 s | 28.6, **40.8**, 34.0 | **673**, 164, 343 | **688**, 177, 368 | **697**, 187, 379 | 6.5 / 1.6 / 3.9 |
| Tidemark, 15 s | 48.1, **79.2** | 177, **269** | 183, **281** | 189, **289** | 6.7 / 1.7 / 4.2 |
| One subscription, falling behind | 6,005, **9,306** | 7,700, **11,264** | 7,705, **11,297** | 7,709, **11,305** | 6.1 / 0.0 / 1.4 |
| Four, with row filters | **2,388**, 1,118 | **3,533**, 1,824 | **3,551**, 1,832 | **3,557**, 1,835 | 9.4 / 0.0 / 3.9 |
| Physical standby | **2.9**, 2.8 | 7.7, **9.8** | 10.7, **14.3** | 17.9, **18.6** | 5.7 / 0.0 / 1.1 |

![Lag p99](experiments/early-figures/lag.svg)

**These runs show no gain over the baseline,** whose p99 was lower in two rounds of three, and far higher in the third. Tidemark
was never above 1 s, but its lag grew in the third skewed run and the first uniform one. Earlier commits did better on other days,
with [a p99 from 40 to 367 ms](reading-the-walsender.md#where-the-lag-from-postgresql-is); the cause seems to be the
host. Run alternately with `34f4b8a` on yet another machine, for 20 s each, this commit had 88, 74 and 148 ms, and that one 304,
123 and 130. The peers had only two rounds. With four subscriptions, part of a transaction was visible in 1,981 of 10,382 look-ups
(19%) and 19 of 21 audits.

### Draining a backlog
`./tidemark bench --source postgres --phases drain,queued,decode --backlog 600000 --peers native,filtered,physical`: 2.9 million
rows. Tidemark's 9 to 10 s include 3 s for starting capture and decoding the first stretch of WAL. The gain is from
[decoding in several sessions](catching-up.md).

| Thousand rows/s | From the source | Cores | Already received | Cores |
|---|---|---|---|---|
| Tidemark | **296**, 314, 309 | 2.0 / 4.5 / 6.5 | 728, 725, **609** | 0.0 / 2.5 / 11.2 |
| Baseline, afterwards, with the first two seeds | **112**, 122 | 0.9 / 3.7 / 3.5 | | |
| One subscription | 90, 89, **74** | 0.5 / 0.0 / 1.3 | | |
| Four, with row filters | 221, 226, **219** | 3.5 / 0.0 / 4.0 | | |
| Physical standby | **429**, 447, 448 | 0.1 / 0.0 / 1.3 | 519, 472, **449** | 0.1 / 0.0 / 1.3 |
| Decoded and discarded, by a walsender | 154, 155, **125** | | | |
| The same by one call in SQL, which sends nothing | 438, **431**, 439 | | | |

![Draining the source's backlog](experiments/early-figures/drain.svg)
![Draining what was received](experiments/early-figures/queued.svg)

### What the source keeps
`./tidemark bench --source postgres --phases source --backlog 400000 --peers none`: the highest rate at which the source commits,
with one fsync for each transfer.

| tx/s | `00a9759` | `00a9759` | `00a9759` | `2fe6e39`, on a disturbed host |
|---|---|---|---|---|
| Alone | 21,889 | 21,857 | 22,785 | 18,275 |
| With Tidemark | 19,429 (89%) | 17,673 (**81%**) | 21,433 (94%) | 17,465 (96%) |

The replica and the queue share the source's disk and cores here.
[On a machine of its own](many-machines-figures.md#a-postgresql-source-across-a-network) the source kept 87 to 90%.

## From the generator
```
./tidemark bench --seconds 30 --warm-up 15                                  # then drains 4.8 million rows
./tidemark bench --keys uniform --phases lag --seconds 20 --warm-up 12
./tidemark bench --rate 125000 --phases lag --seconds 20 --warm-up 12
```

| ms | p50 | p99 | p99.9 | Worst | Cores in all | Without the checker | Tidemark and queue |
|---|---|---|---|---|---|---|---|
| Tidemark | **14.2**, 13.4, 12.4 | **26.7**, 24.0, 24.6 | **40.1**, 30.4, 34.2 | **60.9**, 34.9, 40.0 | **5.67**, 5.33, 4.83 | **4.96**, 4.64, 4.20 | 1.5 |
| Baseline | **19.5**, 16.4, 19.2 | 33.2, 31.4, **35.8** | 41.3, 38.9, **45.3** | 48.7, 51.7, **57.6** | **6.55**, 6.04, 6.49 | **5.95**, 5.45, 5.87 | 2.9 |
| Tidemark, uniform | 12.5, 11.8, **13.1** | 22.2, 22.0, **24.9** | 28.7, 30.2, **34.8** | 35.6, 40.2, **41.5** | 5.03, 4.65, **5.05** | 4.39, 4.05, **4.42** | 1.4 |
| Baseline, uniform | 17.5, **20.9**, 20.9 | 32.8, 38.7, **40.5** | **58.8**, 46.8, 52.3 | **74.6**, 55.7, 60.6 | 6.16, **6.90**, 6.52 | 5.58, **6.32**, 5.91 | 2.8 |
| Tidemark, 600,000 rows/s | 41.7, 36.1, **50.2** | **211**, 92.7, 171 | **284**, 140, 230 | **304**, 152, 248 | 13.28, 12.75, **14.10** | | 2.6 |

Lag was never above 1 s, nor did it grow. At the bank's load, p99 is a fifth to two fifths below the baseline's, and Tidemark and its queue take half the cores;
[the journal](hot-path.md) says how. The replica is no cheaper, and the drain no faster: **473**, 527, 537 thousand rows/s against 513, **510**, 514.
At 600,000 rows/s the baseline was not run again; in one earlier run it too met the goal, with a p99 of 129 ms on 15.1 cores.

The bench does not print the cores *without the checker*. We read the CPU time of the replica's processes that serve the bench's
own connections from `/proc`, over all but 3 s of the phase, and subtracted it: 0.6 to 0.7 cores. That was not done in the runs
from PostgreSQL.

## At low load
`./tidemark bench --rate 1000 --size 0.1 --phases lag --warm-up 8 --seconds 8`, and the same with `--source postgres --peers native,physical`.

| ms | p50 | p99 | p99.9 | Worst | Cores |
|---|---|---|---|---|---|
| From the generator, two runs | 7.3, **9.1** | 14.2, **17.8** | 20.1, **24.5** | 21.8, **26.9** | 0.1 / 1.2 / 1.1 |
| From PostgreSQL, one run | 8.6 | 14.9 | 21.6 | 27.1 | 0.8 / 1.2 / 1.2 |
| One subscription | 1.6 | 4.2 | 10.4 | 14.3 | 0.7 / 0.0 / 0.5 |
| Physical standby | 2.0 | 5.0 | 26.3 | 33.2 | 0.7 / 0.0 / 0.7 |

## The large batch
Five million rows in one transaction, under the bank's load: half updates, four tenths inserts, a tenth deletes. [The journal](log-records.md) says what limits it.

From the generator, `./tidemark scenario batch --variant commit`: the worst lag was **6.00**, 5.37, 5.67 s, just after the commit.
While the batch was open, the worst second's p99 was 136, 133 and 136 ms.

From PostgreSQL, on `00a9759`: `./tidemark bench --source postgres --phases lag --batch 5000000 --seconds 30 --warm-up 5`.

| Seconds | Worst lag | p50 | Time above 1 s |
|---|---|---|---|
| Tidemark | **45.7**, 30.1, 26.5 | **32.9**, 15.0, 15.0 | **96.5**, 66.6, 61.0 |
| One subscription | **103.9**, 70.8, 46.9 | **50.8**, 36.9, 26.4 | **154.9**, 114.8, 87.9 |

About three quarters of Tidemark's lag builds up while the batch is open, because one walsender cannot send it and the bank's rows together. The first run had
a badly disturbed host: in Tidemark's turn the source committed only 21,436 tx/s, and its own commits had a p99 of 13.5 s.

## The initial sync
`./tidemark bench --source postgres --phases copy`: the initial sync of 50 million rows, in seconds until they can be read. On
`00a9759`, Tidemark took 30.8 and **34.8**, and one subscription 80.7 and **82.7**. That commit's bench opened a new connection
each time it polled the subscription, but not when it polled Tidemark, which flatters Tidemark by an amount that was not measured.
The tables belong to the superuser; [reading as another owner](../SECURITY.md#other-peoples-code) has not been timed.

[Earlier](resumable-sync.md#speed), as the first run on a fresh virtual machine, Tidemark took 62 s, and was only 1.3
to 1.5 times as fast. The likely reason is that the host allocates each page of memory when it is first touched. So before
measuring we run `head -c 24G /dev/zero > /dev/shm/w; rm /dev/shm/w`.

## Readers
[200 concurrent readers](../docs/internals/bench.md#the-crowd-and-the-bank-day) at the bank's load from the generator, with skewed keys, on
`2fe6e39`; uniform keys were not run. This is another, slower machine of 32 cores: without readers its replica needs about 5 cores
and not 3.5. No answer was wrong or refused. The first two columns are three runs in turn, the last is **one run**.

| `./tidemark bench --phases lag` | `--warm-up 12 --seconds 25` | The same, `--readers 180,18,0` | `--seconds 625 --readers 180,18,2` |
|---|---|---|---|
| Lag p99, ms | 37, 26, 29 | 41, 34, 49 | **561** |
| Cores of the replica, with its readers | 5.3, 4.9, 5.2 | 12.5, 11.7, 12.6 | 23.0 |
| Mean time through the view, divided by that on plain tables: look-up | | **2.10, 2.07, 2.04** | 1.39 |
| Prepared look-up | | 1.69, 1.69, 1.70 | 1.56 |
| Sum of a million rows | | 1.41, 1.54, 1.50 | 1.47 |
| 100,000 rows in groups | | 1.43, 1.30, 1.34 | 1.04 |
| Join of 100 rows | | 1.90, 1.47, 1.83 | 1.60 |
| Join of 80,000 rows | | 1.34, 1.33, 1.33 | 1.43 |
| In the 10-minute snapshots: sum | | | **2.60** |
| In the 10-minute snapshots: look-up | | | **3.46** |

The figures in bold miss their goals. A look-up takes 1.1 ms against 0.55. Joins had the same join method as on plain tables, and
both were planned for far too few rows, since statistics do not cover a table's newest rows. While the old snapshots were held,
undo grew to 4.6 GB and sums took 20 times as long, on plain tables too; [the journal](old-snapshots.md) says why. That
run ended before any table was compacted, and shared two cores with other work for some minutes. An earlier run, of `ecce73b` on
the faster machine, had look-ups in the snapshots at 48 times the time on plain tables, their sums at 1.85, and a p99 of 203 ms.
**We have not shown that the higher lag is only the machine's.**

### The bank day
`./tidemark bench --day --json`, once, on the same machine: lag p50 / p99 / worst was **22 ms / 6.5 s / 18.4 s, with 105 s above 1 s**. None of 3.6 million answers was wrong or refused.
The data grew to 12 GB, against 512 MB of `shared_buffers`; the system's cache held it all.

| From second | 0 | 150 | 300 | 450 | 600 | 750 | 900 | 1,050 | 1,200 | 1,350 | 1,500 | 1,650 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| A typical second's p99, ms | 40 | 123 | 138 | 56 | 125 | 53 | 29 | 19 | 28 | 20 | 26 | 19 |
| Worst lag, s | 2.3 | 18.5 | 3.2 | 3.3 | 10.7 | 2.9 | 1.2 | 0.5 | 10.2 | 0.1 | 0.2 | 0.6 |
| Undo at most, MB | 1,261 | 2,162 | 3,437 | 3,990 | 4,447 | 4,080 | 114 | 114 | 140 | 84 | 84 | 84 |
| Tidemark's peak memory, GB | 1.40 | 1.95 | 1.95 | 1.95 | 2.00 | 2.01 | 2.02 | 2.02 | 2.02 | 2.02 | 2.04 | 2.04 |

Memory is flat. **Lag and undo are not flat while the two snapshots are held,** which is for the first 600 s; five minutes later
they are back to normal, and stay there. The 18.5 s are the batch, the 10.7 s a [compaction](bank-day.md) that locked
the accounts, and the 10.2 s the stall of 10 s.

### Aggregates over shards
On earlier code, by [fan-out](../docs/reading/shards.md#adding-up-over-all-shards): 4 million rows under 2,000 tx/s, each shard pinned to one core of a busy machine.
Medians of nine in ms, from two runs of [`FanOut.java`](experiments/readers/FanOut.java); the second ran out of time before one shard. All answers equalled the view's.

| Shards | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Sum | 1,142 | 936, 847 | 509, 527 | 240, 417 |
| In 100 groups | 12,093 | 1,623, 1,443 | 886, 978 | 483, 746 |
| The sum through the view, once | 1,375 | 7,163, 4,762 | 7,628, 6,207 | 5,097, 4,974 |

The grouped figure for one shard ranged from 6 to 26 s. The query was pushed down to the shard, and the time is not explained.

## The data and the plots
[`performance/`](experiments/early-figures) has the runs above except those with readers, with their seeds and commits, cut down to these
figures and in the shape of the bench's `--json` lines.
```
cd journal/experiments/early-figures
../../../tidemark plot --title 'Lag p99 at 25,000 tx/s, ms' --log lag/p99_ms postgres.jsonl lag.jsonl baseline-postgres.jsonl > lag.svg
../../../tidemark plot --title 'Draining a backlog on the source, rows/s' drain/rows_per_second drain.jsonl baseline-drain.jsonl > drain.svg
../../../tidemark plot --title 'Draining a backlog that has been received, rows/s' queued/rows_per_second drain.jsonl > queued.svg
```

## Both decoders, before the physical one was the default
As in [the later figures](figures-of-row-versions.md), but with shorter backlogs, and 26 s of `core`. The old code, which is the first release with its bugs fixed, ran in turn with `4a7ed259`. A drain includes capture's start. The replica's cores include the checker's reads.

Each cell lists the three runs in order, with the worst in bold where they differ.

| Workload | Replicator | Lag p50, ms | Lag p99, ms | Worst lag, ms | Seconds above 1 s | Source's commit p99, ms | Replica's cores |
|---|---|--:|--:|--:|--:|--:|--:|
| `bank` | Old code (`1b95402f`) | **85.9** / 47.0 / 32.2 | 209 / **511** / 103 | 228 / **534** / 121 | 0.0 / 0.0 / 0.0 | **12** / 10 / 10 | **4.6** / 4.5 / 4.1 |
| `bank` | Logical (the default) | 32.3 / **272.9** / 35.5 | **613** / 565 / 205 | **638** / 581 / 222 | 0.0 / 0.0 / 0.0 | 9 / **17** / 10 | 3.8 / **4.4** / 4.0 |
| `bank` | Physical | 15.2 / **19.0** / 18.0 | 30 / **46** / 38 | 60 / **63** / 57 | 0.0 / 0.0 / 0.0 | 8 / 10 / **13** | 3.7 / **4.4** / 4.1 |
| `bank` | Standby | 2.7 / 2.6 / **2.9** | 7 / 8 / **11** | 17 / 17 / **24** | 0.0 / 0.0 / 0.0 | 7 / 7 / **9** | 1.1 / 1.1 / 1.1 |
| `core` | Old code (`1b95402f`) | 14,467.1 / **21,168.1** / 15,597.6 | 18,235 / **25,936** / 18,612 | 18,530 / **26,132** / 18,776 | 40.7 / **49.3** / 40.7 | 1,073 / **1,466** / 1,040 | **14.1** / 13.4 / **14.1** |
| `core` | Logical (the default) | 6,971.4 / 6,975.5 / **15,614.0** | 10,117 / 10,920 / **17,711** | 10,289 / 11,092 / **17,793** | 30.5 / 31.0 / **42.9** | 58 / 71 / **1,802** | 6.7 / **7.0** / 5.1 |
| `core` | Physical | 38.2 / **41.1** / 36.3 | 1,079 / **1,139** / 946 | 1,203 / **1,235** / 1,117 | **0.7** / 0.6 / 0.1 | **89** / 36 / 61 | 7.6 / **7.7** / 7.4 |
| `core` | Standby | 3.2 / 3.1 / **3.3** | **47** / 14 / 16 | **121** / 119 / 86 | 0.0 / 0.0 / 0.0 | **45** / 16 / 18 | 1.4 / 1.4 / 1.4 |

| Workload | Replicator | Backlog, million rows | Drain, thousand rows/s | Seconds | Of which start-up | Replica's cores |
|---|---|--:|--:|--:|--:|--:|
| `bank` | Old code (`1b95402f`) | 4.8 | 343 / **337** / 374 | 14.0 / **14.2** / 12.8 | 3.8 / **3.9** / 3.3 | 7.6 / **7.7** / 7.6 |
| `bank` | Logical (the default) |  | not measured |  |  |  |
| `bank` | Physical | 4.8 | 444 / **417** / 428 | 10.8 / **11.5** / 11.2 | 4.0 / **4.3** / 4.1 | **8.9** / 8.5 / **8.9** |
| `bank` | Standby | 4.8 | 498 / 461 / **422** | 9.6 / 10.4 / **11.4** | 0.0 / 0.0 / 0.0 | 1.3 / 1.3 / **1.4** |
| `core` | Old code (`1b95402f`) |  | not measured |  |  |  |
| `core` | Logical (the default) |  | not measured |  |  |  |
| `core` | Physical | 2.4 | 211 / 203 / **187** | 11.3 / 11.8 / **12.8** | 4.9 / 5.7 / **6.1** | **8.3** / 7.8 / 7.3 |
| `core` | Standby | 2.4 | 304 / 308 / **250** | 7.9 / 7.8 / **9.6** | 0.0 / 0.0 / 0.0 | 1.4 / 1.4 / 1.4 |

Of 216,027 reads checked none was wrong, and 398 reads were refused, all on `core` (184 by the old code, 117 with logical decoding, 97 with physical);
no run failed or was cut off, but in the third round of `4a7ed259` and the standby the cores waited 334 s in all for the host, against 4 to 41 s in the other rounds.

## The scenarios

At full size, from the generator, on 32 cores; one run each unless more are given. Every promise was kept, and no node was above 974 MB resident.

| Run | Result | Goal |
|---|---|---|
| `stall lock` | Cause named in 1.1 s; 3.6 million changes queued; lag under 1 s again after 2.9 s | 2 s; 3 million; 15 s |
| `stall lock --stretch 10` | 36 million changes held; at most 479 MB resident and 27 MB of heap; 42 s to recover, on a disturbed host | 1 GB; 512 MB |
| `stall queue` | 0.8 s; 3.6 million; 7.5 s; 483 MB resident | As for `stall lock` |
| `quiet idle`, `elsewhere` | p99 46 ms, and 158 ms after the silence; the LSN trails another database's WAL by 122 ms | 250 ms |
| `quiet heartbeats`, `manifest` | Cause named in 0.8 to 1.0 s; with manifests, p99 at most 56 ms while cut off | 2 s |
| `batch commit` | Three runs on `2fe6e39`, with the machine's memory [written once beforehand](#the-initial-sync): p99 136, 133 and 136 ms while open; worst lag 6.00, 5.37 and 5.67 s after the commit ([why it is no less](log-records.md)). Earlier, 103 ms and 6.1 s; with other numbers of connections, 6.3 and 6.4 s, and **305 ms** and 8.1 s as the first run on a fresh machine | 250 ms; 10 s. The [aim of 5 s](#the-large-batch) is missed |
| `batch` with a kill of capture, worker, replica | Lag under 1 s again after 13, 15 and 31 s | |
| `in-step catch-up` | 1.07 of the unlimited speed, on a disturbed host | 0.5 |
| `in-step time`, `log`, `one-byte` | The skew limit held. After the replica was killed, `time` took 11 to 29 s in seven kills, of which 9 to 24 were PostgreSQL's own recovery, and [once 75 s](in-step.md#after-a-crash-of-the-replica); `log` 15 s | |
| `throttle cap`, `disk`, `large` | Lag under 1 s again after 4, 7 and 12 s | |
| `crash zombies`, `random` | A worker replaced in 2.0 s, capture in 3.3 s; 29 s after everything was killed | |

Of these, `stall lock`, `quiet`, `in-step catch-up`, `log` and `one-byte`, `throttle` and `crash` date from before schema changes
and the present failover. The runs below were made on `2cf6c81`, two at a time, with 16 cores each. Every promise was kept.

| Run | Lag under 1 s again after | Largest node, resident |
|---|---|---|
| `stall queue --stretch 10`, 36 million changes held | **147 s** | 645 MB; a stalled channel [spills its frames to disk](lost-queue-node.md) |
| `throttle disk` | 9 s | 703 MB |
| `batch kill-worker`, `kill-replica` | 18 and 41 s | 539 and 671 MB |
| `crash random` | 48 s, after everything was killed | 860 MB |

### Scenarios from PostgreSQL

These ran at full size with `--source postgres --rate 15000`, **not at the bank's load**. Offered 25,000 a second, this source committed
22,800. At 20,000 it was still working off its slow start when a short trial ended. One run each, on 32 cores; every promise was
kept, and no node was above 597 MB.

| Run | Result |
|---|---|
| `stall lock`, `queue` | Cause named in 0.9 s; 2.2 million changes held; lag under 1 s again after 1.1 and 5.9 s |
| `quiet manifest` | Cause named in 0.5 to 1.4 s; p99 183, **375** and 185 ms during the three interruptions |
| `batch commit` | Open for 35 s and not 20, with **p99 5.7 s** meanwhile; **worst lag 15.9 s** after the commit. Lag counts from when a transfer was due, so it includes the source's own delay. Later, at the bank's load and [beside a subscription](#the-large-batch): 26 to 46 s against its 47 to 104 |
| `in-step time` | The skew limit held. Lag under 1 s again 19 s after the batch, 6 s after the stall, and 26 s after the replica's kill |
| `throttle cap`, `slot` | Lag under 1 s again after 11 and 22 s; warned 1 s after the slot held half of its limit |
| `crash random` | 53 s after everything was killed; reads refused for at most 25 s |

The other variants ran from PostgreSQL at full size with `--rate 2000` (`one-byte` at its own 20), on 8 cores of an overloaded
machine, so their times say nothing. One broke a promise. In `throttle disk`, capture's heap filled when the disks came back, and
it lost its connection to the source: the frames in flight were limited only in bytes, and a light load's frames are tiny. Their
number is now limited too. With the same seed the promise then held, and the heap peaked at 239 MB and not 511.
