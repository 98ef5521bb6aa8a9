# The first runs on many machines

These figures are of the layout `versions`, from before the first release. [The bank's cluster](the-banks-cluster.md) has real tables on separate machines.

Tidemark carries **ten times the bank's load, 250,000 transactions and 1.2 million rows a second, on 99 machines of two cores**,
with a median lag of 0.12 s. None of 121,837 checked reads in all runs was wrong, and every comparison of all rows found them
equal to the source's.

| Goal | Result | |
|---|---|---|
| p99 at most 250 ms at ten times the bank's load | 177, 178 and 190 ms with skewed keys, 186 with uniform ones. On disturbed machines, 390 to 1,977 | Met, **on quiet machines only** |
| The [failure goals](fault-costs.md) at that peak | Met for a head, the gate and capture. A bookie and a copy took just over 0.5 s, a ZooKeeper server 2.4 s; a reader went 5.2 s without an answer | **Partly** |
| 70% of linear throughput from 10 to 100 machines | 77% | Met, in one run |
| No process does work for every channel in every tick | The gate uses 0.9 cores for 50 machines and 1.1 for 99 | Met, by [longer report intervals](#rounds) |
| 1,000 channels within twice the lag of 40 | p99 83 to 164 ms against 106 to 131 | Met |
| Aggregates faster with more shards | 4 to 5 times as fast on 10 shards as on one; no faster on 30 | Up to 10 shards |

All of that is from the generator, a [synthetic source](../docs/internals/workloads.md): PostgreSQL cannot send this much.
[The scripts, the commands and each run's figures](experiments/scale) are in the journal, as are
[the bottlenecks](many-machines.md). *Disturbed* machines are virtual machines from which their host withheld processor
time.

## The set-up

| Role | Queue | Capture | Gate | Head | Copy and apply |
|---|---|---|---|---|---|
| Machines | 15, three also run ZooKeeper | 10, and 10 spares | 1 and a spare | 1 and a spare | 30 shards × 2 |
| Cores busy on each, of two (`c1c4ee6`) | 0.5 to 0.9 | 0.6 to 0.9 | 1.1 | 1.1 | 0.6, at most 0.9 |

The generator and the checker share one more machine, of eight cores. The workload is `bank` with 10 million accounts, where two tables have 42%
of the rows each, on 420 channels: 14 for each shard. Java 25, PostgreSQL 18, mutual TLS between nodes, fsync on.

The machines are virtual, 1 to 2 ms apart, and their speeds vary by up to a factor of two. Their network is tunnelled. The tunnel
and the rest of the operating system use about half of the processor time above for all roles but the copies. Their memory was
written once beforehand, as the host allocates it only on first use. Before `2fe6e39`, nodes ran with an extra thread that traced
them. The checker reads through the head throughout, and adds whole tables up with `fan_out()`.

## Ten times the bank

Lag in ms, over 30 to 60 s, after at least 45 s of the same load.

| Keys | Code | p50 | p99 | p99.9 | Worst | Seconds above 1 s |
|---|---|---|---|---|---|---|
| Skewed, three runs in a row on one cluster | `2fe6e39` | 117, 118, 120 | 177, 178, 190 | 200, 212, 227 | 216, 254, 264 | 0 |
| Uniform, on the same machines | `2fe6e39` | 118 | 186 | 221 | 251 | 0 |
| Skewed, five runs on disturbed machines | Up to about `4a0b1ce` | 219 to 325 | **390, 584, 586, 745, 1,977** | 424 to 2,165 | 435 to 2,206 | 4.9 in the worst |
| Skewed, three runs | `497f31a` to `c1c4ee6` | 109 to 113 | 247, **332, 989** | 316 to 1,360 | 340 to 1,421 | 0.6 in the worst |
| Uniform | `c1c4ee6` | 108 | **255** | 350 | 400 | 0 |

The consistent LSN is a minimum over 10 captures and 30 copies, so a pause in any of them delays it, and one pause of 0.8 s in a
minute decides p99. Such pauses came in several of the earlier runs and in none on `2fe6e39`, so not all of the gain is due to the
code. In the disturbed runs the host withheld 2 to 3.5 of the generator's eight cores, and part of some others'; the worst run was
also still catching up from its start.

A reader of all 30 shards once went 1.9 to 2.1 s without an answer in each run on `2fe6e39`, against 0.8 to 1.0 s before. Why is not known.

- **Processes that start cold into this load fall behind**, by 2 to 6 s for up to 20 s, until the JIT compiler has compiled their
  code. That is why the warm-up is so long.
- A whole table that is read through the head *without* `fan_out()` holds a snapshot on every shard until it has all rows. A run with such scans, on
  earlier code and with 6 captures, had a p99 of 420 ms.

## A machine dies at that peak

The worst lag in seconds, from each fault until the next, 15 to 22 s later. Each fault hit the machine that was active in its
role, and the machine stayed down, so six were down at the end. The copy's machine was also its apply node. In all but the oldest
run the ZooKeeper server's machine was also a bookie.

| Run | Head | Gate | Capture | Queue | ZooKeeper | Copy | Longest without an answer |
|---|---|---|---|---|---|---|---|
| *Goal* | 5 | 3 | 5 | 0.5 | 0.5 | 0.5 | 5 |
| Destroyed, `2fe6e39` | 3.28 | 2.44 | 2.56 | **0.53** | **2.42** | **0.55** | **5.2** |
| Destroyed, `c1c4ee6` | 3.29 | **3.97** | 1.86 | **1.74** | 0.45 | 0.37 | 4.7 |
| Cut off, `497f31a` | 3.26 | **6.16** | 3.15 | **0.59** | 0.31 | 0.39 | **6.7** |
| Cut off, `5be79b9`, 6 captures | **5.28** | **4.39** | 4.05 | **0.51** | **3.36** | 0.34 | **6.3** |

The gate's loss is noticed in 1.1 to 1.3 s, and its successor then has to reach 60 copies on two cores. On the disturbed machines,
eight takeovers on commits leading up to `4a0b1ce` cost 2.6 to 5.4 s. The ZooKeeper server's 2.4 s came three seconds after the
fault, probably because [the head's lease expired](failover-times.md#zookeeper). With three machines gone, the worst lag in a typical second was 0.2 to 0.5 s, which accounts for most
of the figures for the bookie and the copy.

## From 10 to 99 machines

Rows a second when draining a backlog in the generator, with two copies of each shard and the checker reading. This section and the next
were measured around `c1c4ee6`, and not again.

![Rows a second, by the number of machines](experiments/scale/scale-throughput.svg)

| Machines | Queue | Capture | Shards | Channels | Backlog, rows | Rows a second | Of linear |
|---|---|---|---|---|---|---|---|
| 10 | 3, with gates and heads | 1 | 3 | 42 | 4.8 and 9.6 million | 441,000 and 411,000 | 100%, taking the better |
| 50 | 12 | 3 | 15 | 210 | 24 million | 791,000 | **36%** |
| 50 | 8 | 8 | 15 | 210 | 38 million | 1,626,000 | 74% |
| 99 | 15 | 15 | 30 | 420 | 96 million | 3,383,000 | 77% |

Capture is the limit, so its share of the machines has to stay the same, and the slowest capture sets the rate. Few of the captures had a spare here.
In the last run the generator's machine was 95% busy for at least part of the time.

## A thousand channels

The workload `quiet` at the bank's load, on 10 machines with two shards. Its three busy tables have 38 channels, and two quiet ones have all the rest.
Each run was on other machines, for 35 s.

| Channels | p50, ms | p99, ms | Cores: a bookie | Capture | Gate | An apply node | A copy |
|---|---|---|---|---|---|---|---|
| 40 | 48, 51 | 106, 131 | 0.4 to 0.6 | 0.8 to 0.9 | 0.2 | 0.3 to 0.5 | 1.3 to 1.7 |
| 1,000 | 41, 61, 50, 42 | 83, 164, 133, 88 | 0.3 to 0.6 | 0.8 to 1.1 | 0.3 to 0.4 | 0.3 to 0.6 | 1.0 to 1.5 |

A quiet channel costs no frame, no row update and no entry in capture's reports. Forty channels of each capture send a heartbeat
each second, in turn, so a channel among 1,000 that is cut off while it is quiet may go unnoticed for 25 s. It still has an entry
in each message between the gate and its apply node.

## Aggregates

Over 10 million accounts, with no other load, around `c1c4ee6`: the median of three or four runs on one connection, in ms. All answers were equal.

| Shards | 1 | 3 | 10 | 30 |
|---|---|---|---|---|
| A sum, by [`fan_out()`](../docs/operating/cluster.md) | 1,092 | 490 | 246 | 404 |
| Sums of 100 groups, by `fan_out()` | 1,862 | 787 | 349 | 421 |
| A sum, by plain SQL (one run) | 1,043 | 6,862 | 7,152 | 6,428 |

The head talks to its shards one after another before they all start, so each shard also adds to the time. At 330,000 rows a shard, that outweighs the gain.
On `2fe6e39`, 30 shards took 348 ms for the sum and 458 for the groups; on the disturbed machines the sum took 632.

## A PostgreSQL source across a network

Four machines of eight cores, 2 ms apart: the load and checker, the source, `tidemark run` and the replica. The bank with skewed keys, on `8817a4a` with two small
changes and a thread that traced it; one run, and 0 of 41,265 reads wrong. The checker's own slot decodes throughout.

| The source's highest rate, 64 connections with an fsync for each transfer | Pair 1 | Pair 2 | Pair 3 |
|---|---|---|---|
| Alone, tx/s | 10,455 | 10,439 | 10,228 |
| With Tidemark | 9,271 | 9,090 | 9,197 |
| Kept (goal 90%) | **88.7%** | **87.1%** | **89.9%** |

| The bench's load for 20 s, tx/s | 10,000 | 15,000 | 20,000 | 25,000 |
|---|---|---|---|---|
| Lag p50 / p99 / worst, ms | 37 / 89 / 125 | 31 / 90 / 123 | 77 / 190 / 214 | The source committed only 23,571 |
| The source's own commits, p99, which lag includes | 47 | 60 | 69 | 1,655 |

## Rounds

The gate tells the workers how far they may apply at most once in each **report interval**. The interval is 0.3 ms for each copy
and each apply node beyond the first two, so 35 ms here. Capture flushes frames no more often than that. A larger cluster
therefore has more lag, instead of a busier gate.

## Sizing a cluster

For rows like the bank's, on machines of two cores that stay about half idle:

| Role | One for each | Notes |
|---|---|---|
| Capture | 120,000 rows/s | Twice as many with spares. Flat out, one did 200,000 to 440,000. Choose a number that divides the shards: each copy is then fed by one capture |
| Queue | 80,000 rows/s | A multiple of three, since ledgers rotate over fixed groups of three bookies |
| Shard | 40,000 rows/s | Flat out, one did at least 147,000. Run an apply node on each copy's machine, named by the same host, and it works for that copy. Set `apply.connections = 4` |
| Channels | | A multiple of the shards; the remainder is not used. We ran 14 for each shard |
| Gate, head | | Two of each, and three ZooKeeper servers. Reads that need every shard get slower with each added shard |

## Not run

More than 100 machines; a run longer than six minutes; the batch, in-step mode or a second site with several captures; an apply
node's loss apart from its copy's; a machine that returns at this load; any fault but a network partition and the destruction of a
machine.
