# The bank's cluster on separate machines

## The questions
One machine cannot answer these, since all its processes share cores and a disk, and no packet takes time or gets lost.

1. Does the bank's own cluster come within twice its limit, beside a standby? It has a source, three nodes, a replica, and a second site 20 ms away. What does it cost when each machine is lost at the peak, and when it returns?
2. What is the highest load that one replica server follows, and what breaks first?

## Method
Eight virtual machines: the clients, a source and two replicas' servers with 8 cores, three nodes with all five roles and 6 cores, and a standby with 4. The far server's machine also has that site's apply node. Both sites have real tables. PostgreSQL 18, TLS between the nodes, fsync on.
A round trip takes 1.3 to 2 ms, one connection carries about 150 MB/s, and an fsync takes 0.15 ms. **The network is a tunnel that uses the machines' own cores, the machines differ up to twice in speed, and their hosts often withhold processor time** (*stolen*).

This source commits 13,500 to 19,100 transactions of `core` a second. **The load is 80% of that, or 65% with keepers: about half of the bank's.** Lag runs from when the source first showed a commit. Each loss is a cut of all of a machine's packets for 15 or 20 s.
The [rig](experiments/machines) began as the prototype that measured `04c07c65`:

```sh
journal/experiments/machines/kit.sh . kit /usr/lib/postgresql/18/bin/pg_config
kit/rig.py plan setup l=load s=source a,b,c=coordination+queue+capture+gate+apply r=replica p=standby f=far+apply
kit/rig.py start setup HOST WORK LOGS/HOST core most:300000 load:25000:80 warm:30 steady:70 outage:30:120 loss:225   # on every machine
journal/experiments/machines/report.py LOGS --machines
```

Each column is one run, on other machines and of another commit. None of 245,246 checked reads was wrong. The main site's rows equalled the source's at every end but that of the first run from the generator, where the rig could not compare them. **The far site's rows were not compared:** `verify` had not ended after two minutes.

## 1. From PostgreSQL
| | Run 1, `076ea211` | Run 2, `b6efcc07` | Run 3, `7db198a2` | With keepers, `7db198a2` | Limit | `04c07c65`, earlier |
|---|--:|--:|--:|--:|--:|--:|
| Transactions a second | 15,300 | 13,200 | 11,700 | 8,800 | | 12,000 |
| Stolen from the three nodes, % | 47, 35, 10 | 4, 2, 1 | 12, 14, 24 | 37, 6, 13 | | |
| Lag p50; p99; worst, ms | **Fell behind** | 35; 749; 1,441 | 79; 418; 606 | 64; 342; 480 | 13 | 85 to 136; 2,004 to 5,599 |
| The far site's | The same | 60; 781; 1,476 | 86; 384; 615 | No such site | 33 | |
| The standby's | 3; 21; 92 | 3; 158; 387 | 4; 17; 119 | 3; 11; 23 | | |
| After an outage of 30 s, until lag is under 1 s: s; the standby's | | 21; 11 | 15; 14 | | 11 | 2 to 2.5 times the standby's |
| Capture's node is cut off: worst lag, s | | 3.4, 4.0 | 4.0 | 4.2, 4.1 | 1 | 9.6 to 14.7 |
| The node of the gate and apply: the same | | 1.9 | 2.5, 3.4 | 1.9 | 1 | |
| A node returns: the worst lag of the next 20 s, s | | 0.4, 0.5, 1.3 | 0.6, 3.7, 0.2 | 0.3, 0.5, 0.3 | 0 | 14.7 |
| The far machine returns after 15 s: the main site's worst lag; its own, s | | 0.6; not measured | 0.3; 19 | | 0; 15 | |
| The replica's machine returns after 15 s: its worst lag, s | | 27 | 28 | | 15 | |
| First start; the far site's after that, s | 79; 151 | 28; 153 | 33; 77 | 28 | 6 | 34 to 41 |

The limit for lag is the design's 5.5 round trips and half a flush interval, and 20 ms more for the far site: its frames and its grant travel one way, and the reader's question both ways. For a loss it is the timer for silence. For the outage it is the 840 MB of WAL and 28 MB/s more, at the 105 MB/s that the standby got from the source.
In run 3 the source fell behind its schedule during the cuts, so the 3.7 s may belong to the next cut. With keepers no commit was more than 0.3 s behind its schedule through the three cuts.

**The answer is no: only the drain is within twice its limit.** The p50 is 2.7 to 6 times it, and a lost node 2 to 4 times.

| Run 2, % of the cores | Computing | Sending | Disk | Stolen | Idle | Sends, MB/s |
|---|--:|--:|--:|--:|--:|--:|
| At the load: source | 66 | 7 | 2 | 1 | 25 | 113 |
| Capture's node | 22 | 9 | 1 | 4 | 64 | 50 |
| The node of the gate and apply | 17 | 5 | 1 | 2 | 75 | 12 |
| Replica | 28 | 2 | 0 | 1 | 68 | 0 |
| In the drain: source | 68 | 10 | 1 | 3 | 18 | 222 |
| Capture's node | 33 | 11 | 1 | 2 | 53 | 119 |
| Replica | 41 | 2 | 0 | 0 | 57 | 1 |

In that drain nothing moved for 4.5 s. Half of the channels, 90% and the last were then within a second of the source at the same moment, 21.1 s, and the far site 0.2 s later. There is no tail: all wait for capture.

### What stands in the way
| | What shows it |
|---|---|
| **A starved machine kept its roles** (run 1) | Capture's machine lost 47% of its processor time, and read 60% of what the source wrote, for five minutes. On another machine it caught up within two minutes. The starved one was then given apply, and held the site three minutes behind. See below |
| Stolen time on any machine of the path | The p50 was 35 ms with 1 to 4% stolen, and 79 with 12 to 24%. The standby's path has one hop, and ours six |
| Schema changes | In run 2, a p99 of 977 ms of a commit's age is before capture has read it. These are probably the rolls of partitions, whose times were not recorded. Run 3 has [the work on those stalls](ddl-stalls.md) |
| The links, in a drain | The source sends the WAL to capture, to its second reading and to its spare, and once to the standby: 235 MB/s in all. Capture's node sends each frame to two bookies and two sites, 148 MB/s at the peak, with half of its cores idle. That these rates are the tunnel's limit is inferred from the 150 MB/s of one connection |
| A takeover | In run 2: about 0.7 s to notice, 0.3 to fence, and 1.0 until the spare's decoder goes on. Catching up takes the rest |
| TCP's back-off, when the replica's machine returns | New connections worked at once, and the apply node's old one sent again only 26 s after the cut had begun. Keepalives end such a connection after 30 s. [Fixed since](a-returning-replica.md) |
| A far site is built from the gate's node | Its tables were created twice, at five round trips each: 108 of 151 s. Run 3 has more connections for that |

## A role leaves a starved machine
[The comparison of nodes](slow-machines.md) looked only at how fast servers answer a node. A starved machine still answers in milliseconds.

| Option | Against |
|---|---|
| A role that is the bottleneck for ten seconds tries the next node | Every large backlog would rotate the roles, and could end on the worst machine |
| Each node times a fixed computation | The node that works is always the slower one |
| Count all processor time that other programs take | An apply node on the replica's own machine would leave in every backlog |
| **Linux's `steal`: 30% over five seconds, and over twice another node's, while a site is late** | It sees only virtual machines' hosts. An idle spare loses little, so on one overcommitted host the roles visit every node once. A few starved threads on a large machine stay below 30% |

The rule has unit tests, and [an independent test with made-up counters](an-independent-test-of-starved-machines.md). **It moved no role in a later run, so its gain is not measured.** By run 1's counters it would have moved capture to the machine that lost 10%.

## 2. The highest load
`core` from the generator, which has no DDL, on one replica's server of 8 cores. Each step lasts 25 s, of which the last 20 count.

| Transactions; rows a second | `b6efcc07`: p50; p99, ms | Its server's busy cores | `7db198a2` | Its server's busy cores |
|---|--:|--:|--:|--:|
| 25,000; 120,000 | 32; 78 | 2.7 | 23; 70 | 2.5 |
| 37,500; 180,000 | 46; 89 | 3.3 | | |
| 50,000; 240,000 | 66; 119 | 4.3 | 56; 471 | 3.5 |
| 62,500; 300,000 | | | 108; 213 | 4.8 |
| 75,000; 360,000 | 2,320; 4,178 | 5.3 | 239; 1,146 | 5.3 |
| 100,000; 480,000 | 1,197; 1,766 | 6.1 | Falls behind | 5.4 |
| 125,000; 600,000 | Falls behind | 6.0 | | |
| A backlog of 9.6 million rows, rows a second | 482,000 | 6.2 | 444,000 | 4.8 |

**One server of 8 cores follows two to two and a half times the bank's load within a quarter of a second, and three to four times within seconds.** With `04c07c65`, 16 shards on 98 cores held 250 ms at no load reliably.
In both backlogs capture was last, 2 to 3 s before the replica. In the first its node sent 201 MB/s with a third of its cores idle, and the replica's server was three quarters busy. So the link and the server break at about the same load. Neither has been raised.
