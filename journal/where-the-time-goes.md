# Where the time goes

One table after each big change, the latest last. Each has the main job beside its limit and beside a physical standby, and says what it chose as the next step.
[`bench --where`](../docs/internals/bench.md#where-the-time-goes) prints the figures for one machine. The first table was taken by scripts that sampled the same things.

## 1. `04c07c65`: views over row versions

### On one machine
32 cores (AMD EPYC, virtual) that ran nothing else, PostgreSQL 18, Java 25, fsync on, the source in a network namespace, fresh seeds. The load is the bank's: 25,000 transactions a second.
Each cell lists three runs. **‡ marks a run in which the host withheld over two cores,** so that the source itself fell behind. No read was wrong in any run.

```sh
B='./tidemark bench --source postgres --source-network namespace --catch-up 90 --peers physical'
$B --workload core --warm-up 8 --seconds 30 --backlog 1500000
$B --warm-up 10 --seconds 12 --backlog 1500000
$B --workload core --warm-up 8 --seconds 35 --phases lag --kill-capture 2
$B --workload core --warm-up 8 --seconds 36 --phases lag --batch 5000000
```

| | Tidemark | Standby | Limit (estimate) |
|---|--:|--:|--:|
| `core`: lag p50, ms | 33, 67‡, 50 | 3.1, 3.5, 3.2 | 8 |
| p99, ms | 1,025, 4,481‡, 1,143 | 23, 39, 22 | 35 |
| The replica's cores, with 1.5 for the checker | 8.3, 7.8, 8.4 | 1.4 | 3.5 |
| Drain of 7.2 million rows, s | 20.9, 23.7, 20.6 | 25.5, 27.5, 25.8 | 6 |
| Of that, starting | 5.0, 5.7, 5.4 | 0 | 0 |
| `bank`: lag p50; p99, ms | 22, 21, 20; 47, 38, 42 | 3.0, 3.2, 2.7; 8, 11, 7 | 7; 18 |
| Drain, s | 14.2, 12.7, 11.9 | 19.7, 16.8, 15.5 | 5 |
| `core`, capture killed and started again: worst lag, s | 7.3, 6.7, 8.7 | | 1 |
| `core` beside a batch of five million rows: worst lag, s | 24.3, 14.5, 2.1 | 6.1, 4.7, 3.8 | |

**How the limits were counted.** That of the lag is the standby's, plus one more `fdatasync` for the queues, and one turn of a prototype that writes real tables from many processes.
That of the cores and of the drain is the same prototype's, which has no capture and no Java: 14 to 20 µs a row, and 1.2 million rows a second with 24 workers. For `bank` it is an earlier trial on plain tables.

Only the batch's third run was quiet. In the other two nearly all of the lag arose on the source, whose own commits had a p99 of 23.7 and 12.9 s. That never happened beside the standby.
Tidemark and its replica take 13 of the same cores, against 2, and always ran first, when more of the machine's memory was untouched. So it may be the rig, or harm to the source.

| `core`, the two undisturbed runs | Computing, cores | Kernel | Idle | Disk | Apply's connections on a processor | Waiting for `WALInsert` | Busiest; median connection |
|---|--:|--:|--:|---|--:|--:|---|
| At the load | 15.4, 16.0 | 3.1, 2.9 | 12.7, 12.2 | 215 MB/s, busy 50% | 4.6, 4.9 | 0.3 | 45%; 15% |
| In the drain | 15.6 | 2.4 | 13.5 | 340 MB/s, busy 27% | 9.5, 9.8 | 2.9 | 60%; 52% |

At the load the source takes 11 of those cores. **DDL decides the p99:** in calm seconds the worst lag is 60 to 200 ms, and it passes 1 s twice in 30 s, at the migration and at the roll of partitions.
In the drain 13 cores idle, and even the busiest connection waits for its node for 40% of the time: for the start, for barriers, and for capture, which takes 3.6 cores.

### On separate machines
Virtual machines that differ up to 1.8 times in speed, with TLS and fsync. A round trip takes 1 to 6 ms, a connection carries 60 to 240 MB/s, and an fsync takes 0.15 ms.
Their host often withheld processor time (*stolen*), at times 5 of 8 cores. **Cells give run 1; run 2.** None of 147,746 checked reads was wrong, and all rows were equal at every end.

**From PostgreSQL,** on seven machines of 8 cores: clients, source, three nodes, replica and standby. `bank` ran at the bank's load. **`core` ran at 12,000 transactions a second, not at full size,** since this source committed only 14,000 to 18,000 flat out.

| | `bank` | Standby | `core` | Standby | Limit (estimate) |
|---|---|---|---|---|---|
| Lag p50, ms | 53; 52 | 3; 2 | 85; 136 | 3; 4 | 13 |
| p99, ms | 588; 235 | 11; 11 | 2,004; 5,599 | 22; 50 | |
| Worst, ms | 1,090; 341 | 28; 91 | 2,846; 6,383 | 69; 137 | |
| After an outage of 60 s, seconds until lag is under 1 s | 27; 28 | 33; 32 | 53†; 42 | 21; 20 | 14 |
| Thousand rows a second meanwhile | 385; 375 | 336; 343 | 113; 140 | 214; 227 | 620 for `bank`, 310 for `core` |
| Capture's machine is cut off: worst lag, s | 5.0†; 6.5 | | 14.7†; 9.6 | | 1 |
| That machine returns: worst lag, s | –; 21.8 | | –; 14.7 | | 0 |

† The source was behind its own schedule, for lack of cores.

The limit of the lag is this design's 5.5 round trips of 2 ms, and half a flush interval. That of the drain is the replica's 8 cores at the measured cost of a row (13 µs in `bank`, 25 in `core`), less the continuing load. That of a loss is the silence timer.

**On shards,** from the generator: 28 machines with 98 cores, of which 16 shards have 64. No load held a p99 of 250 ms reliably. A backlog of 24 million rows took 39 and 33 s, and a first start of 2.3 million rows 326 and 322 s.
The limits, which are the shards' core-seconds divided by 64, are 23 and 7 s.

**One commit.** How far each stage trails the one before, in ms, typical / slowest 1%. They come from the status, sampled five times a second in run 2, so capture includes part of that call's own time.

| | `bank` | `core` | Shards |
|---|---|---|---|
| Capture | 23 / 170 | 44 / 2,154 | 57 / 105 |
| Queue and gate | 0 / 35 | 0 / 185 | 13 / 46 |
| Apply, half of the channels | 9 / 64 | 37 / 3,389 | 27 / 61 |
| 90% | 18 / 67 | 63 / 4,238 | 38 / 99 |
| The last | 20 / 74 | 65 / 4,623 | 51 / 471 |
| Publish (mean) | 7 | 15 | 32 |

**A backlog or a start.** Seconds until half, 90% and the last had finished. With one replica the units are its 40 channels.

| Phase | Half / 90% / last | Long tail | Why the last were last |
|---|---|---|---|
| `bank`: capture, queue, gate | 26.6; 27.6 | | One process. Nothing moved for 3 to 4 s |
| Apply, publish | 26.6 / 26.8 / 26.8; 27.6 / 27.8 / 28.1 | 0; 0.3 | Waiting for capture |
| `core`: capture, queue, gate | 52.5; 35.9 | | A slower machine, with 28% stolen. Nothing moved for 3; 7 s |
| Apply, publish | 53 / 53 / 53; 40.8 / 41.4 / 41.6 | 0; 0.2 | Waiting for capture; applying the backlog |
| Shards: 4 captures, queue, gate | 18 / 31 / 31; 22 / 29 / 29 | 13; 8 from half | Slower machines: the last had 1.3; 1.1 cores stolen |
| 16 shards: apply, publish | 31 / 37 / 39; 29 / 29 / 33 | 2; 3 | Most waited for the gate. The last had equal rows. It used more processor time, for no known cause; had a core stolen |
| Sharded start: creating tables | 40 / 62 / 65; 49 / 71 / 75 | 3; 4 | Waiting for their turn |
| Copying rows, all together | Ends at 183; 187 | | Round trips to each shard in turn |
| Indexes, analyzing | 264 / 289 / 292; 257 / 286 / 288 | 3; 2 | Waiting for their turn |
| Opening the head | 326; 322 | | One session, for 30 s |

**What the cores did up to the 90%,** in percent, in run 2. *Sending* is interrupts and the network's tunnel.

| | Computing | Sending | Disk | Stolen | Waiting | For what |
|---|---|---|---|---|---|---|
| `bank` drain: leader | 48 | 8 | 1 | 5 | 39 | Not sampled |
| Other nodes | 15 | 4 | 2 | 14 | 66 | The leader |
| Replica | 68 | 3 | 0 | 3 | 26 | Apply's sessions: 27% their node, 17% `Lock:extend`, 10% `WALInsert` |
| Standby | 20 | 4 | 1 | 3 | 71 | Its one replay process |
| `core` drain: leader | 35 | 6 | 1 | 29 | 29 | Its `source` thread, which the decoder awaited in 11 of about 20 samples |
| Replica | 65 | 3 | 0 | 1 | 32 | Apply's sessions: 21% `WALInsert`, 19% their node |
| Sharded drain: captures | 31 | 11 | 0 | 16 | 42 | Three had finished early |
| Queues | 44 | 15 | 3 | 20 | 17 | |
| Shards | 71 | 3 | 0 | 5 | 21 | The gate |
| Sharded start: shards | 5 | 1 | 0 | 5 | 89 | Their turn |

### What it chose
Nothing was within twice its limit but the drain of a sharded backlog, and the drain of `bank` on separate machines.

| What the table shows | So |
|---|---|
| The replica is busy: a row costs 54 µs, and DDL stops all channels for a second | Give it less to do: real tables, written in one transaction |
| Apply has almost no tail, and waits for capture, which is one process with one serial thread | Spread capture's work over its cores |
| A takeover spends 2.7 to 5.4 s starting the decoder, and a returning node costs more than its loss | A spare that follows the WAL |
| A sharded start waits for 89% of the time | Visit all servers at once |

## 2. `c4704f45`: real tables, before any tuning of the whole
The same kind of machine, versions and load, with default settings. Each cell lists three runs, and in the second the standby went first. **Only the first was quiet:** in the lag phases the host withheld 0.1, 4.4 and 2.6 cores.
No read was wrong in any run, and all rows were equal at every end. One read was refused in the first, by Tidemark and by the standby alike.

```sh
B='./tidemark bench --source postgres --source-network namespace --catch-up 90 --workload core --warm-up 8'
$B --layout tables --where --seconds 30 --phases lag,drain,queued --backlog 1000000 --peers physical
$B --layout tables --seconds 36 --phases lag --batch 5000000 --peers none
$B --layout versions --seconds 30 --phases lag --peers none
```

| `core` | Real tables | Standby, in the same run | `versions`, in turn with them, never quiet | Limit; goal |
|---|--:|--:|--:|--:|
| Lag p50, ms | 25, 65, 47 | 3.2, 3.3, 3.7 | 63, 48, 33 | 8; 10 |
| p99, ms | 311, 583, 479 | 16, 31, 19 | 1,068, 1,016, 949 | 35; 50 |
| The median second's p99, ms | 48, 113, 87 | 11, 13, 16 | 111, 96, 66 | |
| Worst, ms | 463, 738, 607 | 108, 96, 87 | 1,249, 1,260, 1,219 | |
| Seconds above 1 s | 0, 0, 0 | 0, 0, 0 | 0.5, 0.4, 0.2 | |
| p99 of the source's own commits, ms | 31, 229, 121 | 18, 20, 20 | 143, 82, 311 | |
| The replica's cores, with the checker's reads | 3.5, 3.5, 3.6 | 1.4 | 8.4, 8.1, 8.4 | 3.5 |
| Drain of 4.8 million rows, s | 14.6, 14.0, 15.9 | 17.0, 17.2, 17.6 | | 4 |
| Of that, starting | 4.2, 4.5, 4.2 | 0 | | 0 |
| Times the standby's rate | 1.17, 1.23, 1.10 | | | 3 |
| From the queues, thousand rows a second | 486, 492, 474 | 313, 236, 210 | | 1,200; 1,100 |
| Beside the batch: worst lag, s | **8.9, 15.4,** 0.76 | Not run | | 1 |

The limits are counted as in the first table. The batch's runs were not quiet either. In its two bad runs the p99 was 537 and 393 ms while it was open, and the source's own commits had a p99 of 1.1 and 1.2 s.
So most of that lag is Tidemark's, and probably came at the batch's commit. **It was not traced.** One suspect is that its early writes were restarted, and then left for the commit.

| One commit's age, p50 / p99, ms | Captured | Queued | Published |
|---|--:|--:|--:|
| The quiet run | 3.8 / 12 | 6.7 / 19 | 23 / 127 |
| The other two | 7.6 / 25; 5.8 / 19 | 17 / 47; 12 / 40 | 51 / 296; 38 / 216 |

| Seconds until half / 90% / the last channel had finished, in the quiet run | Captured and queued | Applied | Long tail |
|---|--:|--:|---|
| Drain | 9.6 / 9.6 / 9.6 | 14.7 / 14.7 / 14.7 | None: all channels commit together |
| From the queues | | 10.0 / 10.0 / 10.0 | None |

| The quiet run, in cores | Computing | Kernel | Sending | On disk | Idle | Disk | Of 25 writers: running | Waiting for a job | For `WALInsert` | For a page | Tidemark's busiest thread |
|---|--:|--:|--:|--:|--:|---|--:|--:|--:|--:|--:|
| At the load | 14.6 | 3.0 | 1.0 | 0.5 | 11.5 | 143 MB/s, busy 62% | 2.8 | 20.3 | 0.5 | 0.8 | 23% |
| Drain | 9.9 | 1.8 | 0.2 | 0.1 | 19.2 | 235 MB/s, 18% | 4.9 | 14.9 | 3.0 | 1.3 | 35% |
| From the queues | 8.2 | 1.4 | 0.1 | 0.0 | 21.4 | 171 MB/s, 11% | 6.4 | 10.2 | 5.1 | 2.1 | 23% |

### What it chooses
The replica's cores are at their limit. All else is 2.5 to 9 times its limit in the quiet run, and **the machine mostly waits,** so coordination has to change.

| What the table shows | So |
|---|---|
| Two runs of three stall beside the batch | Trace that first |
| Of a commit's 23 ms, 16 pass after the gate, and nearly all of the slowest 1% do | Shorten a batch, whose rows, positions and commit are in series. Then time the batches with DDL, and the job after each |
| In a backlog 6 of 24 workers run, while 10 wait for a job and 7 for locks. The extension alone does [a million rows a second](dealing-jobs.md) | Hand over the next job while one is written, put several into a commit, and use fewer workers |
| Capture has the backlog queued 5 s after its start, and apply needs 10 | Capture's rate is no longer the limit. Its start of 4.2 s is as long as the whole drain's limit |
| The source commits more slowly beside Tidemark than beside the standby, even in the quiet run and with cores idle | Find out with `--source-cores` whether that is the rig |

## 3. `b1d69fe9`: real tables, after [shorter batches](shorter-batches.md)
The same machine, load and first command as in table 2. **No run was quiet, and there are only two:** in the lag phases the host withheld 4.4 and 3.8 cores, and a third run was ended at its time limit with no report.
So the lag compares with the second and third run of table 2, and not with its first. In the first run here the standby went first. No read was wrong, all rows were equal at both ends, and Tidemark refused no read.

| `core` | Real tables | Standby, in the same run | Table 2 | Limit; goal |
|---|--:|--:|--:|--:|
| Lag p50, ms | 35, 32 | 6.2, 3.8 | 25, 65, 47 | 8; 10 |
| p99, ms | 215, 450 | 30, 40 | 311, 583, 479 | 35; 50 |
| The median second's p99, ms | 68, 65 | 21, 14 | 48, 113, 87 | |
| Worst, ms | 406, 620 | 131, 108 | 463, 738, 607 | |
| Seconds above 1 s | 0, 0 | 0, 0 | 0, 0, 0 | |
| p99 of the source's own commits, ms | 41, 385 | 31, 42 | 31, 229, 121 | |
| The replica's cores, with the checker's reads | 3.1, 3.1 | 1.2, 1.3 | 3.5, 3.5, 3.6 | 3.5 |
| Of those, writers that were running | 2.1, 2.0 | | 2.8 | 2.5 |
| Drain of 4.8 million rows, s | 11.2, 10.5 | 18.8, 17.9 | 14.6, 14.0, 15.9 | 4 |
| Of that, starting | 3.5, 3.4 | 0 | 4.2, 4.5, 4.2 | 0 |
| Times the standby's rate | 1.68, 1.71 | | 1.17, 1.23, 1.10 | 3 |
| From the queues, thousand rows a second | 730, 760 | 287, 279 | 486, 492, 474 | 1,200; 1,100 |

The limits are counted as in the first table. Single runs of earlier commits on a quiet host had a p50 of 20 ms with a flush every 5 ms, and of 15.6 with one every 2 ms.

| One commit's age, p50 / p99, ms | Captured | Queued | Published |
|---|--:|--:|--:|
| First run | 5.9 / 17 | 13.1 / 32 | 27 / 80 |
| Second run | 5.1 / 17 | 11.6 / 31 | 24 / 114 |

| Seconds until half / 90% / the last channel had finished, in the first run | Captured and queued | Applied | Long tail |
|---|--:|--:|---|
| Drain | 9.8 / 9.8 / 9.8 | 11.3 / 11.3 / 11.3 | None: all channels commit together |
| From the queues | | 6.7 / 6.7 / 6.7 | None |

| The first run, in cores | Computing | Kernel | Sending | On disk | Idle | Stolen | Disk | Of 18 writers: running | Waiting for a job | For `WALInsert` | Tidemark's busiest thread |
|---|--:|--:|--:|--:|--:|--:|---|--:|--:|--:|--:|
| At the load | 13.3 | 2.5 | 0.8 | 0.8 | 11.6 | 4.4 | 130 MB/s, busy 63% | 2.1 | 13.8 | 0.3 | 21% |
| Drain | 10.5 | 1.9 | 0.3 | 0.3 | 17.1 | 2.6 | 290 MB/s, 34% | 4.9 | 8.8 | 2.2 | 46% |
| From the queues | 11.2 | 1.6 | 0.2 | 0.1 | 18.0 | 1.1 | 230 MB/s, 23% | 8.0 | 5.4 | 2.7 | 38% |

Waiting for a job includes the leader's waiting for its workers.

### On a quiet host, with the full backlog
Two runs of `3ca87de0`, in whose lag phases the host withheld 0.0 and 0.3 cores. **These are the figures to quote.** Tidemark went first in both, and only the first had a drain.
Tidemark had no violation in 26,169 checked reads, and refused one read in the first run.

```sh
$B --layout tables --where --seconds 30 --phases lag,drain --backlog 4200000 --peers physical
```

| `core` | Real tables | Standby, in the same run | Limit; goal |
|---|--:|--:|--:|
| Lag p50, ms | 16.6, 18.8 | 3.1, 3.0 | 8; 10 |
| p99, ms | 270, 390 | 15, 14 | 35; 50 |
| The median second's p99, ms | 39, 41 | 11, 12 | |
| Worst, ms | 442, 690 | 114, 106 | |
| p99 of the source's own commits, ms | 34, 74 | 17, 15 | |
| The replica's cores, with the checker's reads | 3.4, 3.4 | 1.4, 1.4 | 3.5 |
| A commit's age when captured; queued; published: p50, ms | 3.0; 6.1; 13.7, and 3.5; 6.8; 15.3 | | |
| Drain of 20.2 million rows, s | 31.1 | **No result** | 17 |
| Of that, starting | 3.0 | | 0 |
| Thousand rows a second | 649 | | 1,200 |

The standby's drain gave no figure, and one violation whose kind was not printed. That is how the bench reports a replica that has not caught up within `--catch-up`, which was 90 s and should have been longer.
If so, Tidemark had over 2.9 times its rate. At the standby's rate in the short drains above it would be 2.4 to 2.5 times. **The ratio is not measured.**

In the drain all channels were queued after 24.5 s and applied after 31.2, with no tail.

| The first run, in cores | Computing | Kernel | Sending | On disk | Idle | Stolen | Disk | Of 18 writers: running | Waiting for a job | For `WALInsert` | Tidemark's busiest thread |
|---|--:|--:|--:|--:|--:|--:|---|--:|--:|--:|--:|
| At the load | 14.9 | 2.8 | 1.0 | 0.6 | 11.7 | 0.0 | 147 MB/s, busy 63% | 2.2 | 13.8 | 0.1 | 25% |
| Drain | 13.0 | 2.2 | 0.4 | 0.6 | 15.3 | 0.0 | 483 MB/s, 46% | 6.6 | 7.7 | 1.7 | 58% |

### What stands in the way
The goal for the replica's cores is met, and the rate from the queues is within twice its limit. Every other goal is missed or not shown.

| Goal | What stands in the way, and what shows it |
|---|---|
| A p50 of 10 ms | On a quiet host a commit is queued after about 6 ms. The leader is never idle, so it then waits for half a batch and for its own, and [a batch takes 5 to 6 ms](shorter-batches.md#one-batch-at-the-banks-load): 1.2 to fold, 2 to 3 to write, 1.5 to commit. These are in series, and three servers sync one disk. The next step is a second leader, which writes while the first commits |
| A p99 of 50 ms | Schema changes. In all but six of the 62 quiet seconds the worst lag was under 200 ms. Those six lie in two stalls in each run, which by their times are the migration and midnight. [Their cost](hard-cases-on-real-tables.md) is paid by all tables. The usual second meets the goal on a quiet host, and misses it with cores withheld |
| 1,100,000 rows a second | Half of 16 workers run. A sixth wait for the server's eight locks on WAL insertion, and [more workers write less](shorter-batches.md#a-backlog). A quarter have no job. That is the commit, the end of each job, schema changes, and a second of cold caches at the start of so short a backlog; their shares were not measured |
| Three times a standby's rate | **Not shown:** 1.7 times for 4.8 million rows, and the standby has no figure for 20 million. There the start takes 3 s, capture then queues 940,000 rows a second, and apply ends 6.7 s behind it, with 6.6 of 18 writers running |
| Five times the load from the generator, with a p99 of 100 ms | **Not shown.** In the one run, of an earlier commit, the host withheld 6.5 cores, and capture fell 10 s behind while apply kept pace with it |
| `bank`: 8 and 20 ms | Not run here. One quiet run of an earlier commit had 11.9 and 24 |

## 4. `fa218614`: after [runs of keys](runs-of-keys.md) and [the rehearsal of schema changes](ddl-stalls.md)
The same machine and load, with the limits of the first table. The host withheld 1.6, 0.1 and 0.8 cores in the three lag phases, and at most 0.2 in the drains. The standby went first in the second run, and the first had no archive of classes until its drain.
None of Tidemark's 69,295 checked reads was wrong, and one was refused.

```sh
$B --catch-up 200 --layout tables --where --workload core --seconds 30 --phases lag,drain --backlog 4200000
```

| `core` | Real tables | Standby, in the same run | Table 3 | Limit; goal |
|---|--:|--:|--:|--:|
| Lag p50, ms | **27.6**, 17.2, 19.7 | 3.1, 3.0, 3.1 | 16.6, 18.8 | 8; 10 |
| p99, ms | **341**, 234, 247 | 17, 14, 14 | 270, 390 | 35; 50 |
| The median second's p99, ms | **92**, 40, 44 | 12, 11, 11 | 39, 41 | |
| Worst, ms | **455**, 420, 451 | 119, 99, 94 | 442, 690 | |
| Seconds above 1 s | 0, 0, 0 | 0, 0, 0 | 0, 0 | |
| p99 of the source's own commits, ms | **281**, 78, 100 | 19, 15, 16 | 34, 74 | |
| The replica's cores, with the checker's reads | 3.2, **3.4**, 3.3 | 1.4 | 3.4 | 3.5 |
| Drain of 20.2 million rows, s | **28.6**, 27.4, 28.3 | 83.8, 80.3, 86.5 | 31.1 | 17 |
| Of that, starting | **3.3**, 3.1, 3.1 | 0 | 3.0 | 0 |
| Times the standby's rate | **2.93**, 2.93, 3.06 | | Not measured | 3 |

| One commit's age, p50 / p99, ms | Captured | Queued | Published |
|---|--:|--:|--:|
| First run | 4.0 / 19 | 8.0 / 41 | 18.2 / 92 |
| Second | 3.3 / 11 | 6.5 / 19 | 14.0 / 45 |
| Third | 3.8 / 13 | 7.3 / 24 | 15.2 / 49 |

In the drains, half, 90% and the last of the channels were queued together, after 23.8, 21.4 and 23.4 s, and applied together after 28.8, 27.6 and 28.4. There is no tail, since they share each flush and each commit.

| The second run, in cores | Computing | Kernel | Sending | On disk | Idle | Disk | Of 18 writers: running | Waiting for a job | For `WALInsert` | Tidemark's busiest thread |
|---|--:|--:|--:|--:|--:|---|--:|--:|--:|--:|
| At the load | 15.4 | 2.9 | 1.0 | 0.5 | 11.2 | 142 MB/s, busy 64% | 2.3 | 13.9 | 0.1 | 25% |
| Drain | 14.8 | 2.5 | 0.4 | 0.4 | 13.5 | 516 MB/s, 42% | 7.2 | 7.5 | 1.2 | 46% |
| From the queues, a run of its own | 12.4 | 2.0 | 0.2 | 0.1 | 16.8 | 228 MB/s, 18% | 8.7 | 6.0 | 1.1 | 40% |

**One run each,** with `--layout tables`:

| | Options | Result | Before | Goal |
|---|---|--:|--:|--:|
| `core` from the queues, rows a second | `--phases queued --backlog 2500000` | 852,000 | 730,000 | 1,100,000 |
| Five times the load from the generator: p50; p99; worst, ms | `--workload core --size 0.3 --rate 125000 --warm-up 10 --seconds 22` | 57; 101; 133 | Fell behind | p99 100 |
| `bank`: p50; p99, ms. The standby had 2.7; 7 | `--warm-up 12 --seconds 20` | 12.6; 28 | 11.9; 24, at a tenth of the size | 8; 20 |
| `run` is killed: worst lag, s | `--workload core --size 0.1 --cluster run --warm-up 10 --seconds 18 --kill-capture 3` | **6.7** | 5.7 | 4 |
| `core` beside the batch: worst lag; time above 1 s | `--warm-up 8 --seconds 36 --batch 5000000` | **3.1; 13.6 s** | 0.76; 0 | 1 |

Beside the batch the source's own commits had a p99 of 2.7 s, so nearly all of that lag arose there. The host withheld about a core on average, and no standby ran. Whether Tidemark slowed the source is not known.

### What stands in the way
The drain is within twice its limit, and 2% short of its goal in two runs of three. The lag has hardly moved.

| Goal | What stands in the way, and what shows it |
|---|---|
| A p50 of 10 ms | [Under 3 ms are left to gain in apply](runs-of-keys.md#what-did-not-shorten-the-median). A commit is queued after 6.5 ms, on a disk that three servers keep 64% busy, and 3 ms more pass in the source's commit and the reader |
| A p99 of 50 ms | Two stalls of 280 to 455 ms in each run, which by their times are the migration and midnight. **The source's own commits have a p99 of 78 to 281 ms beside Tidemark, and 15 to 19 beside the standby,** so the goal is lost before capture sees them. The event triggers under the table's lock are the likely cause, and come first. [A traced run](ddl-stalls.md) at `--size 0.3` had stalls of 260 ms and a p99 of 145; why these are longer was not traced |
| 1,100,000 rows a second | At full size apply ends 5 to 6 s behind capture, with 7 of 16 workers running, and [more of them write no more](runs-of-keys.md). In a run from the queues, the leader spent 13% of the time waiting for the next job, and 9% on schema changes and the small jobs around them |
| A restart in 4 s; a drain's start | Nothing was changed. The start is [a chain of cold steps](an-archive-for-every-start.md), and `run` then catches up at under twice the load, so it followed again only after 10 s |

## 5. `1322e927`: after [quicker triggers](triggers-under-the-lock.md) and [jobs prepared two ahead](near-misses.md#the-drain)
The same kind of machine and load, with the limits of the first table. Each of three rounds ran `bank`, `core`, and then `04c07c65` and [the baseline](baseline.md), with fresh seeds. The standby went first in the second round.
[`real-tables.sh`](experiments/comparison/real-tables.sh) has the commands, and [the raw lines](experiments/comparison/runs-1322e927.txt) are kept. None of this commit's 130,711 checked reads was wrong, and two were refused.

**Only one run of `core` was quiet.** † marks one in which the host withheld over two cores. It withheld at most 0.7 in the standby's phases, and 0.5 on average in a run of an old tree, so the marked runs compare with neither.

| `core` | Real tables | Standby, in the same run | `04c07c65` | Table 4 | Limit; goal |
|---|--:|--:|--:|--:|--:|
| Cores withheld at the load; in the drain | 2.5, 0.4, 3.2; 3.6, 0.0, 5.3 | 0.7, 0.0, 0.1; 0 | 0.0, 0.3, 0.4 | 1.6, 0.1, 0.8; 0.2 | |
| Lag p50, ms | **306**†, 18.9, 32.5† | 9.8, 3.2, 3.9 | 34.9, 45.4, 50.5 | 27.6, 17.2, 19.7 | 8; 10 |
| p99, ms | **3,037**†, 167, 1,686† | 849, 25, 25 | 1,076, 1,139, 1,357 | 341, 234, 247 | 35; 50 |
| The median second's p99, ms | **485**†, 43, 83† | 74, 13, 18 | 64, 89, 92 | 92, 40, 44 | |
| Worst, ms | **3,146**†, 305, 1,741† | 897, 101, 94 | 1,237, 1,352, 1,640 | 455, 420, 451 | |
| Seconds above 1 s | **8.0**†, 0, 4.7† | 0, 0, 0 | 0.6, 0.9, 1.3 | 0, 0, 0 | |
| p99 of the source's own commits, ms | **3,097**†, 40, 1,638† | 430, 24, 26 | 150, 106, 130 | 281, 78, 100 | |
| The replica's cores, with the checker's reads | **3.5**, 3.5, 3.2 | 1.6, 1.4, 1.4 | 8.3, 8.2, 8.2 | 3.2, 3.4, 3.3 | 3.5 |
| Of those, writers that were running | **2.3**, 2.1, 2.1 | | | 2.3 | 2.5 |
| Drain of 20.2 million rows, s | **44.2**†, 26.2, 35.0† | 81.7, 81.8, 92.1 | Not run | 28.6, 27.4, 28.3 | 17 |
| Of that, starting | **5.8**†, 2.9, 3.4† | 0 | | 3.3, 3.1, 3.1 | 0 |
| Times the standby's rate | **1.85**†, 3.12, 2.63† | | | 2.93, 2.93, 3.06 | 3 |

| `bank` | Real tables | Standby, first round only | `04c07c65` | The baseline, on loopback | Limit; goal |
|---|--:|--:|--:|--:|--:|
| Lag p50, ms | **4,518**†, 12.4, 14.8 | 16.4 | 19.8, 19.5, 19.1 | 175, 56, 46 | 7; 8 |
| p99, ms | **6,873**†, 29, 31 | 872 | 38, 39, 41 | 506, 186, 411 | 18; 20 |
| p99 of the source's own commits, ms | **6,783**†, 11, 13 | 1,565 | 11, 10, 10 | Not measured | |
| The replica's cores | **2.8**, 2.4, 2.5 | 1.2 | 4.1, 3.9, 4.0 | 3.4, 3.6, 3.5 | |
| Drain of 4.8 million rows, s | **14.5**†, 7.3, 8.2 | 14.6 | Not run | Not run | |

The slow first round used up the time for the old trees' drains, and for the standby beside `bank` in later rounds. On other machines of this kind, `04c07c65` drained 7.2 million rows at [1.2 times a standby's rate on `core`](#on-one-machine), and the baseline needed [33 to 41 s](baseline.md#draining-a-postgresql-backlog) for those 4.8 million rows.

| One commit's age on `core`, p50 / p99, ms | Captured | Queued | Published |
|---|--:|--:|--:|
| First run† | 4.7 / 27 | 9.6 / 49 | 23.6 / 136 |
| Second | 3.6 / 12 | 6.9 / 20 | 15.4 / 47 |
| Third† | 4.8 / 22 | 10.4 / 46 | 22.6 / 99 |

**In the marked runs the seconds of lag arose before the commit.** The source's own p99 is as large as the lag's, and both runs of `core` have their worst lag in the first second, left over from the warm-up. The source was also behind beside the standby in the first round.
**Why the host withheld cores is not known.** On `core` it did so in both runs where Tidemark went first, and hardly while the standby ran. Tidemark uses more cores and touches more memory, so it may not be chance. A regression under starvation is not ruled out, since no old tree ran starved.

In the drains of `core`, half, 90% and the last of the channels were queued together, after 39.2†, 20.9 and 30.7† s, and applied together after 44.5†, 26.3 and 35.2†. There is no tail, since they share each flush and each commit. Apply ends about 5 s behind capture in all three, so the slow runs lost their time in capture.

| `core`, in cores | Computing | Kernel | Sending | On disk | Idle | Stolen | Disk | Of 18 writers: running | Waiting for a job | For `WALInsert` | Tidemark's busiest thread |
|---|--:|--:|--:|--:|--:|--:|---|--:|--:|--:|--:|
| At the load, second run | 15.2 | 2.8 | 1.0 | 0.6 | 11.2 | 0.4 | 142 MB/s, busy 64% | 2.1 | 14.0 | 0.1 | 25% |
| Drain, second run | 15.3 | 2.5 | 0.4 | 0.4 | 12.9 | 0.0 | 553 MB/s, 43% | 7.5 | 7.0 | 1.4 | 49% |
| Drain, first run† | 13.2 | 2.5 | 0.4 | 0.5 | 12.8 | 3.6 | 336 MB/s, 49% | 6.4 | 7.3 | 1.9 | 42% |

| One run each | p50; p99; worst, ms | Before | Goal |
|---|--:|--:|--:|
| Five times the load from the generator, on a quiet host | 81; **352**; 408 | 57; 101; 133 | p99 100 |
| `core` with `--reports 2`†. None of 88 scans was cancelled, and the source's own p99 was 963 ms | 40; 1,004; 1,066 | [21; 287; 469](hard-cases-on-real-tables.md#beside-long-reports) | |

### What stands in the way
By the worst of three runs, only the goal for the writers' cores is met. The quiet run meets that of the drain too, and is within twice its limit. Its p99 is 29% below table 4's best, and its median no better.

| Goal | What stands in the way, and what shows it |
|---|---|
| A p50 of 10 ms; 8 on `bank` | As in table 4. A commit is queued after 6.9 ms, on a disk that three servers keep 64% busy. It then waits for half a batch and for its own, 8.5 ms together, and 3.5 more pass in the source's commit and the reader |
| A p99 of 50 ms; 20 on `bank` | The quiet run has two stalls, of 305 and 301 ms, and its usual second meets the goal. [Both would have to stay under 165 ms](triggers-under-the-lock.md#what-stands-in-the-way). Capture's look, the new catalog, the replica's script and the definitions are all in series. `bank` has no DDL, and its source's own commits take 11 of its 29 ms |
| Either, on a starved host | [The rig's source has little slack](near-misses.md#the-batch): its tellers are nearly all busy, so it needs several times a stall's length to catch up |
| Three times a standby's rate, in every run | The quiet run has 4% to spare, and 2.9 of its 26.2 s are the start. With 3.6 cores withheld, capture needed 39 s for 21, while 13 cores idled. That its threads, which are in series, each wait for the one that is held up is inferred |
| 1,100,000 rows a second from the queues | Not run here; [984,000 in one earlier run](near-misses.md#the-drain). About nine of 16 workers run while two wait for the WAL's locks, and more write no more. A job's commit and round trip take 12% |
| Five times the load with a p99 of 100 ms | **Worse than in table 4, but [the earlier code varies as much](#was-it-the-host-or-the-code).** The slowest 1% were 285 ms old when captured, and capture's `source` thread took 75% of a core. The median second's p99 was 122 ms |
| A restart in 4 s | Not run here; [6.2 s at best](near-misses.md#a-restart). It is a chain of cold steps, of which none has more than a fifth |

### Was it the host, or the code?
Those runs could not rule out a regression. So `dad63d28`, which has table 4's speed, took turns with `f72f00d7` on one machine, the earlier first, with no standby. The last run of `core` was left out for time. None of 52,057 checked reads was wrong, and two were refused.

```sh
$B --layout tables --where --workload core --phases lag --warm-up 8 --seconds 30 --peers none
./tidemark bench --layout tables --where --workload core --phases lag --size 0.3 --rate 125000 --warm-up 10 --seconds 22
```

| | `dad63d28` | `f72f00d7` |
|---|--:|--:|
| `core`: lag p50, ms | 15.2, 22.1, 19.6 | 16.2, 31.4 |
| p99, ms | 182, 302, 336 | 200, 923 |
| p99 of the source's own commits, ms | 26, 163, 141 | 27, 1,163 |
| Cores withheld | 0.0, 0.4, 0.1 | 0.0, 1.5 |
| Five times the load: p99, ms | 108, 107, 1,205 | 99, 193, 2,259 |
| Capture's `source` thread, % of a core | 66, 66, 83 | 61, 77, 83 |

- **These runs show neither a gain nor a loss.** The one quiet pair is alike. So the quicker triggers' gain in the p99, which single traced runs had shown, is not established; their shorter locks are.
- **Five times the load hangs on one thread.** The same work took capture's `source` thread from 61 to 83% of a core in the course of twelve minutes. No time was reported as stolen, but the replica needed more too, so we infer that the host grew slower. At 83% both commits fell over a second behind before capture, and apply added its usual 50 ms or more. That is the limit for this goal.
- **The source has no slack.** With 1.5 cores withheld its own commits had a p99 of over a second, which lag includes. Whether a standby would have spared it that, on equally few cores, was not measured.

## Measuring it in the product
The scripts sampled the status to get each stage's delay. That gave five samples a second, and counted the call's own time as capture's. The gate now follows one commit of each of capture's reports through the stages (`CommitAges`), and serves the histograms as a metric.

| Option | Why not |
|---|---|
| The age of the newest commit whenever a stage advances | After a stall of a second, the next advance has a young commit at its end, so the stall would not show |
| Spreading each advance evenly between its two commit times | The first commit after an idle hour would add ages of up to an hour |
| Timing every transaction | It puts work on each transaction's path, and a field into every frame |

The sample is the newest commit of a flush, so it understates the typical age by about half a flush interval. While capture catches up it reports seldom for each commit, so that time is under-represented. The bench's lag has neither bias, and stays the figure to quote.
