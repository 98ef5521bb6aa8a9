# The figures of row versions

These were the manual's figures while `versions` was the only layout. [Performance](../docs/performance.md) has the present ones.

Unless they name another commit, figures are of the release `c97154d8`; [another entry](what-the-fixes-of-format-7-cost.md) has what the fixes since then cost. They are from one virtual machine with 32 cores (AMD EPYC), fsync on, Java 25 and PostgreSQL 18, with the cluster shape `small`, 40 channels and skewed keys.
The source is in a network namespace, and shares the cores and the disk. Both [workloads](../docs/internals/workloads.md) commit 25,000 transactions, or 120,000 rows, a second.
`bank` has three tables. `core` has 500, and four DDL transactions every 30 s. [The bench](../docs/internals/bench.md) says what the figures mean.

The runs are short, each has a fresh seed, and the host has other tenants. On a fresh virtual machine, write 60 GB of memory once before measuring: the host allocates a page
when it is first touched.

## Lag and drain
```sh
B='./tidemark bench --layout versions --source postgres --source-network namespace --catch-up 90 --peers physical --backlog 2100000'
$B --warm-up 12 --seconds 15
$B --workload core --warm-up 8 --seconds 30
```
Tidemark is `10e41b62` with default settings, and so the physical decoder. It ran in turn with the earlier `c05e15d0`, which was told to use that decoder.
A drain is of 10.1 million rows, and includes capture's start. The replica's cores include the checker's reads. Each cell lists three runs in order, with the worst in bold.

| Workload | Replicator | Lag p50, ms | Lag p99, ms | Worst lag, ms | Seconds above 1 s | Replica's cores |
|---|---|--:|--:|--:|--:|--:|
| `bank` | Earlier | 20.3 / **21.9** / 17.6 | 41 / **66** / 38 | 70 / **88** / 55 | 0 | **4.5** / 4.5 / 4.2 |
| `bank` | Tidemark | 15.0 / 14.9 / **15.8** | 30 / 31 / **32** | 49 / 48 / **52** | 0 | 3.4 / 3.4 / **3.5** |
| `bank` | Standby | 2.7 / **2.8** / 2.8 | 7 / **10** / 10 | 20 / 18 / **23** | 0 | 1.1 |
| `core` | Earlier | **39.8** / 39.5 / 36.8 | **1,037** / 1,035 / 722 | **1,221** / 1,206 / 864 | **0.5** / 0.5 / 0 | 7.7 |
| `core` | Tidemark | **48.8** / 30.2 / 28.9 | **1,306** / 844 / 845 | **1,478** / 1,089 / 1,117 | **1.0** / 0.1 / 0.2 | **8.2** / 7.9 / 7.9 |
| `core` | Standby | 3.2 / **4.2** / 3.2 | **24** / 23 / 17 | 105 / **107** / 92 | 0 | 1.4 / **1.5** / 1.4 |

| Workload | Replicator | Drain, thousand rows/s | Times the standby | Start-up, s | Replica's cores |
|---|---|--:|--:|--:|--:|
| `bank` | Earlier | **493** / 573 / 544 | | **4.5** / 3.5 / 4.2 | **11.4** / 11.1 / 11.2 |
| `bank` | Tidemark | 702 / **563** / 620 | 1.6 / **1.3** / 1.5 | 3.9 / **4.4** / 4.0 | **11.4** / 10.2 / 11.0 |
| `bank` | Standby | 435 / 433 / **412** | | 0 | 1.3 |
| `core` | Tidemark | **330** / 335 / 333 | **1.3** / 1.6 / 1.3 | 5.5 / 5.1 / **5.7** | 11.2 / **11.7** / 11.2 |
| `core` | Standby | 256 / **208** / 249 | | 0 | 1.4 |

No read was wrong. Of Tidemark's 152,740, the batch's included, one was refused; the earlier code refused 103, and the standby 4.

With **logical decoding,** p99 was [0.2 to 0.6 s on `bank`, and 10 to 18 s on `core`](early-figures.md#both-decoders-before-the-physical-one-was-the-default), on earlier code without [the second decoding](../docs/operating/decoding.md#logical-decoding).

## From the WAL into the queues
`./tidemark bench --source postgres --workload core --size 0.1 --phases capture --backlog 2000000 --peers none`, on 32 cores with PostgreSQL 18: 9.6 million rows, by a capture that has just been started. [Another entry](capture-in-batches.md) says what limits it.

| Million rows a second | Cores of all nodes | The longest pause of the collector, ms | Seconds before the first row |
|--:|--:|--:|--:|
| **1.26** / 1.35 / 1.34 | 7.2 / 7.2 / 7.2 | **15** / 10 / 13 | 3.7 / 3.6 / 3.7 |

## Where a standby wins
- **Lag.** Tidemark has two more fsyncs on a commit's way. [Another entry](writing-before-the-gate.md) has each stage's share.
- **DDL stops all channels** for a moment, and longest for the first change after a start. That [decides the p99 of `core`](what-ddl-and-a-start-cost.md).
- **Logical decoding has no headroom at this load,** since one walsender needs a whole core for it. Allow [the physical decoder](../docs/operating/decoding.md) where you can.
- **Cores.** A standby replays pages, and Tidemark runs SQL.

## The large batch
Five million rows in one transaction beside `bank`, with `--warm-up 8 --seconds 40 --phases lag --batch 5000000`. The source shares the disk, and its own commits are slow meanwhile.

| Worst lag, ms | p99 while it is open, ms | Seconds above 1 s | The source's commit p99, ms |
|--:|--:|--:|--:|
| 807 / 1,331 / **2,765** | 283 / 315 / **1,393** | 0 / 0.4 / **15.7** | 451 / 954 / **2,720** |

[Another entry](early-writes.md) has `core`, and logical decoding.

## Not measured on that code
[Readers](early-figures.md#readers), [the bank day](early-figures.md#the-bank-day), [the initial sync](early-figures.md#the-initial-sync) of large tables,
[what the source keeps of its throughput](early-figures.md#what-the-source-keeps), subscriptions, and [many machines](many-machines-figures.md) were measured before the first release.
