# The bank's own cluster, on separate machines

On one machine the source, the queues and the replica share processors, caches and one disk. A kill there keeps the page cache, and no packet takes
time. So these questions need separate machines:

1. With the source on a machine of its own, three nodes, two copies and a second site 20 ms away:
   - Does the source keep 95% of the rate that it has with a standby? On one machine it kept 85% of its rate alone, but it shared its cores with the replica.
   - What is the highest load that holds a p99 of 250 ms?
   - What does losing each machine, or all power, cost at that load, with every read checked?

   That takes twelve machines: the clients, the source, its standby, three nodes, two heads, two copies, and the second site's server and apply node.
2. If that holds: how few machines of two cores now carry ten times the bank from the generator? [It took 99](many-machines.md), and the goal is 50.
   The same run should tell what `core` needs.

[The sizing page](../docs/operating/sizing.md) has the answers. These are the runs before it, all of `bank` at 25,000 transactions a second.

## What the first runs found

| Found | Afterwards |
|---|---|
| A cold leader on four cores fell 4 to 8 s behind when the load began, and needed 20 to 30 s to recover. Its JVM paused for 10 to 22% of that time | With a larger young generation, and eight cores, 2.2 s. The two changes were not measured apart |
| Of three nodes with all roles, one got capture, the gate and a whole copy: 3.3 of its 4 cores, against 0.8 and 1.3 | The apply nodes moved to the copies' machines. Capture and the gate now prefer different nodes, though one node led both when it was lost in the last run |
| The leader's loss cost 9.9 s, of which 4 until a spare took over | 4.5 s, at 15,000 a second |
| After all power was lost, the stored catalogs did not reach the slot, so capture scanned 893 MB of WAL and began with the walsender. The physical decoder came back 20 s after the nodes had started | The catalogs are synced before the slot advances: 8 s, at 15,000 a second |
| A bookie that was off for 8 s needed 22 to 83 s to catch up | Not measured again |
| Compacting the accounts' undo table locks it for up to 1.2 s, at times thrice in 13 s | It remains: up to 0.7 s in the last run |

Warm, on four-core nodes, 170 s had a p50 of 75 ms and a p99 of 506, beside the standby's 13 and 91. So **no run has shown a p99 of 250 ms at the bank's load on separate machines.**

## Ten times the bank

**Not reached.** Each workload ran once on `d8de4d04`, on 48 machines of two cores: 9 bookies, 7 captures, 2 gates, 2 heads, and 14 shards with two copies each.

| From the generator | Result |
|---|---|
| `bank`, 250,000 transactions a second | No figure: one copy had not caught up two minutes after the load, so the check ended with an error. Three other copies used 1.9 of their 2 cores. The late copy's apply node had been demoted as slow, for 23 ms against the 0 ms of a node on the timed server's own machine, and its host withheld 0.7 cores |
| `core`, 50,000 transactions a second | p99 20.6 s, falling from 21 to 12 s over 40 s, with the copies at 1.4 to 1.9 cores. None of 1,728 reads was wrong, and all rows were equal. The first start took eight minutes |

So the copies' processors were the limit: 14 shards of two cores do not carry 1.2 million rows a second with any slack. The demotion was [a bug](bugs/saturated-machines-lost-their-roles.md).

## Wrong guesses, and faults of the rig
- The standby had 120 ms of lag in every second. That was the zeroing of new WAL files, on the source and again on the standby. With `wal_init_zero = off` it had 35.
- The first machines' source committed 35,000 a second, so the last run's steps went up from 25,000. Its source was slower, and only the step of 15,000 says anything about lag.
- A driver of an earlier run was still alive, and wrote into the next run's source. That run was thrown away.
- A timetable of faults that was started by hand began after the load had ended. Now the timetable starts the load.
- Hashing whole tables through a head did not end in minutes, so `tidemark verify` compares the rows.

## Details that the manual leaves out

### The bank's cluster

All figures are of the commit `d8de4d04`, from one run each, with Java 25, PostgreSQL 18, mutual TLS, fsync on and skewed keys. [The rig](experiments/scale) has the commands and the output.
The machines are virtual and 2 ms apart. Their speeds vary by up to a factor of two, and their network is tunnelled, which takes up to a core of each. The cores below include that.

The source is PostgreSQL with the workload `bank`, and Tidemark has its default settings. The main site has two copies behind two heads. The second site is one server, 20 ms away.
The clients and a physical standby have a machine each. None of 104,314 checked reads was wrong.

| Machines | Cores each | Cores busy at 15,000 transactions a second |
|---|--:|---|
| The source | 8 | 4.4, of which 0.3 for Tidemark |
| Three nodes: coordination, queue, capture, gate | 8 | 2.4, 1.2 and 0.6 |
| Two copies, each with its apply node | 8 | 3.1 and 3.9 |
| Two heads | 2 | 1.0 on the active one, with about 100 checked reads a second and the lag's probe |
| The second site's server; its apply node | 8; 2 | |

#### What the source keeps

With Tidemark the source commits **99% of what it does with a standby.** Single turns vary so much that the true share may be 5 points higher or lower.

| Attached | Transactions a second: mean (range) of eight turns |
|---|---|
| Tidemark | 8,065 (6,090 to 9,261) |
| A standby | 8,114 (6,494 to 9,892) |
| Neither | 8,199 (6,877 to 9,125) |

In each turn, 64 connections commit 40,000 transfers, each with its fsync. Round trips and row locks limit that, and leave three cores idle. A source without idle cores would lose the 0.2 cores that Tidemark's sessions take at this rate.

#### Lag

| At 15,000 transactions a second, for 25 s | p50, ms | p99, ms | Worst, ms |
|---|--:|--:|--:|
| The main site | 88 | 194 | 287 |
| The second site, read from the first | 106 | 204 | 294 |
| The standby | 17 | 102 | 131 |

Lag includes the source's own commits, whose p99 was 98 ms. **That is the highest load tried that held a p99 of 250 ms, and the source set the limit.** The next was 25,000, but this source
commits only 23,000 to 26,000 a second. At those rates Tidemark's p99 stayed within 90 ms of the standby's.

#### Losing a machine

Each machine was cut off and lost its power for 8 s, one after another, at 15,000 transactions a second. The figures are seconds, on the main site unless stated.

| Lost | Worst lag | Longest without an answer |
|---|--:|--:|
| A node that leads nothing | 0.4; 2.3 while the source itself stalled for 2.0 | 0.3 |
| The node that leads capture and the gate | 4.5 | Under 0.3 |
| The spare head | 0.2 | Under 0.3 |
| The active head | 2.3 | 2.2 |
| The copy that is read, with its apply node | 0.8 and 1.0 | 0.5 and 0.9 |
| The second site's server | 19.5 there | 19.2 there |
| The second site's only apply node | 14.9 there | Under 0.3 |
| All but the source, for 11 s | 23.0; as usual again after 32 | 19.9 |

Thirty seconds after the second copy was lost, the head changed back to it, and lag rose to 2.0 s. The loss of the source's machine was not run.
