# Handing over, and what a lost leader costs

## The problem
A rolling restart cost 6 to 13 s of lag, against a goal of 1 s. A restart beside a silent node cost 21 and 31 s, for no known reason.

## Where the time goes
A new capture's threads were sampled every 40 ms, on `core` at 2,000 transactions a second, on an overloaded machine:

| Step | Seconds |
|---|---|
| Reading and writing its records in ZooKeeper, in a dozen round trips | 0.7 |
| Fencing the 41 ledgers | 0.8 |
| Reading and parsing the schema's history | 0.5 |
| Five connections to the source, its checks, and the stored catalogs | 0.7 |
| Rereading the last WAL, and recording that the source is the same | 0.5 |

A lost leader adds 1 s of silence, and the backlog has to be drained afterwards. With compiled code and idle processors the same chain took 1.1 s on `bank`.
**That chain is the limit.** Each step needs the fence or the step before it. To get well under 1 s, the successor would have to decode beside the leader and take over at an agreed LSN, with no check of the source. That was not built.

## What was changed
| Change | Gain |
|---|---|
| A spare capture decodes some seconds of WAL into frames that it throws away | From the fence to the decoder's first row: 2.0, 2.0 and 2.7 s without, and 1.4, 1.1, 2.2 and 2.6 with it, on four saturated cores. So **no gain is shown** at a small load. It is meant for a large one, where a cold capture fell 4 to 8 s behind on separate machines |
| Capture, the gate and the channels move one after the other, and all before ZooKeeper's server stops | Not measured by itself. A node that led nothing used to hand nothing over |
| A node that leads one role waits 100 ms before it takes another | Not measured by itself. One node used to get both, and 3.3 of its 4 cores |
| A ZooKeeper client waits 2 s for a silent server | By reading: a bookie's waited 6.7 s, or in its first session 20 s, by when that had expired. That fits the 20 s beside a silent node |
| A ZooKeeper leader [that nobody follows](changing-nodes.md#wrong-guesses) gives up after 2 s | 16 s to 6, in one election each |

The 21 and 31 s were not reproduced. Beside a frozen node, before these changes, the worst lag was 18 s, of which 15 were the node's stop and start on busy cores.

## On a quiet machine
One run of `scenario failover --workload core --size full --rate 12500` on 32 cores, which is half the bank's load. It was ended after three minutes, before the checker's verdict.

| Each node in turn | Worst lag, s | Goal |
|---|---|---|
| A planned stop | 2.0, 1.7 and 2.4; once 2.8 while the node returned | 1 |
| Frozen | 5.0, 2.6 and 12.5; the last stall had begun before the fault | 5 |
| Killed, only the gate's node | 2.5 | 5 |

**With no fault, the site stood still for 5 to 8 s about every 30 s,** which is how often `core` rolls its partitions. The site has two heads. With 50 tables and hardly any load it was 3 s,
in which no statement ran for long or waited long for a lock. [The cause](rolls-behind-heads.md) was found later.

## At the bank's load
One run on `77fd562f`, on 32 quiet cores: `core` with 500 tables at 25,000 transactions a second, three nodes, and **one server as the replica.** All 38,972 reads were right, and so was every row at the end.

```sh
journal/experiments/failover/timeline.py FOLDER 400 failover --workload core --size full --variant \
  leader-frozen,nodes-rolling,leader-half-cut,restart-beside-silent,node-replaced,two-return,leader-slow-link
```

| Fault | Worst lag, s | Goal | Where the time went |
|---|---|---|---|
| The node of capture and the gate is frozen | 4.3 | 5 | 1.0 s to notice, and 2.3 s until capture followed the source |
| Capture's node loses the source | 11.1 | 15 | 9.2 s until the verdict |
| Its link to the source is narrow | 12.0 | 15 | 9.1 s until the verdict |
| A dead node is replaced, and another is killed | 3.4 | 5 | |
| A rolling restart | **3.7;** no read waited over 0.14 s | 1 | Capture's handover took 1.7 s, and the gate's followed it. Stopping a node that only applied cost 1.3 and 1.4 s |
| A restart beside a frozen node | 14.4 | 15 after it is up | It moved again about 10 s after the node was up, but **the lag was under 1 s only after 25.6 s** |
| All is killed, and two nodes return | 35.9 | Readers in 15, following in 30 | **Readers had no answer for 27 s.** Capture followed after 28 s, and **the lag was under 1 s after 72 s** |

**The limits of the three misses:**
- *A planned stop.* Capture's serial start is 1.7 s by itself: 0.7 s until it has the queues, 0.8 s until it decodes, and 0.2 s of rereading. **A node's return costs as much:** the lag rose to 2.8 to 3.0 s after each of the three. Where the log shows it, that was when the node got its channels back. [One channel first](#one-channel-first) does not help.
- *The drain.* Beside the load, the lag fell by 0.8 to 0.9 s each second. So the backlog lasts longer than the stop that caused it.
- *The power cut.* The replica's server was killed too. The nodes were up after 2 s, and ZooKeeper had its quorum 18 s later. It cannot have one until the replica vouches for the two disks, so that was [the server's crash recovery](#the-power-cut). Opening took 7 s more. At 500 transactions a second behind heads, readers waited 8.2 s.

**Two copies behind two heads do not fit on the machine.** On 26 cores the lag stood at 10 s before any fault, and grew to 55 s. No role moved in those four minutes but for a frozen node's.

## Further runs at that load
The same command, with one variant at a time, on 32 quiet cores and the product of `650738b3`. **One run each.** In those that ran to their end, every read and row was right.
Each of them missed the goal of 1,024 MB resident for a node, with 1,025 to 1,133. Two repeats were worse than above: a rolling restart cost 4.8 s, and a restart beside a frozen node 19.8 s, with 41 s until the lag was under 1 s.

### The heap
In the first run a node's heap held 507 of its 512 MB after a pause. **That recurs, and its cause is not found.** No node has run out of memory.

| MB | The most after any pause | Alive, at most |
|---|---|---|
| `nodes-rolling` | **510** | Not counted |
| The same with the patch below | 223 | |
| `two-return` | **510,** after a mixed collection. Four of those found no room to copy into | 118, counted about every 6 s |
| `restart-beside-silent` | 256; 152 after a collection | |
| `source-failover` | 176 | |
| On five cores, `run` drains 2.4 million rows of `core` ([`heap.sh`](experiments/failover/heap.sh)) | | 194, of which 138 are byte arrays; 71 when idle |
| The same on a node that applies all 40 channels, with three bookies, of which one and then two are frozen | | 110 |

So a backlog's steady need is far below the heap. In `two-return`, some 400 MB came and went between two counts, each of which is a full collection.
That was 26 s into the drain, on the node of capture and the gate, and the lag rose by 4 s at about that time. Whether those bytes were alive, or garbage that G1 had promoted, is not known.
One suspect, by reading only: answers to batch reads that come second or too late are on the heap (`HeapBuffers`). The next step is a heap dump at the first failed evacuation.
A larger heap was not tried.

The scenario's figure also counted G1's Remark and Cleanup pauses, which leave the young generation's garbage in place. That made 256 MB of 152, and is corrected. We took it for the whole explanation, wrongly.

### One channel first
With [this patch](experiments/failover/one-channel-first.patch), a node that joins late has one channel for 8 s, and only that channel's former node restarts its workers. It was not run under the simulation.

| Worst lag, s | At each node's return | About when it got the rest | The whole rolling restart |
|---|---|---|---|
| **All channels at once** | 4.7, 3.1, 3.3 | | 4.8 |
| One channel first | 4.1, 2.8, 3.3 | 0.9 or more | 5.1 |
| The same, ended before the third return | 2.7, 2.7 | 1.0 and 1.8, or more | |

**It gains nothing beyond the noise, and is not kept.** The returns are told by their time, 13 to 15 s after each stop began. Most second steps ran into the next stop.
With one channel too, the lag rises by about a second each second. So the site stands still for about 3 s, however little the node has to apply, and our guess that it applies too slowly was wrong.
Where those seconds go was not traced. If it is the assignment's start, the node would have to connect and load the catalog before it asks for channels.

### The power cut
Readers had no answer for 23.4 s. **15.8 s are PostgreSQL's,** which alone is more than the goal.

| Step | Seconds |
|---|---|
| The replica's server starts, until its redo begins | 2.4 |
| It replays 1.3 GB of WAL | 11.4 |
| It ends its recovery | 2.0 |
| It vouches for the two disks, and ZooKeeper has its quorum | 1.7 |
| The bookies start, and give their dead peer a second | 4.5 |
| Capture fences the queues | 0.7 |
| The site opens | 0.7 |

The redo is of the WAL since the last checkpoint, and the server had `max_wal_size = 3GB`. Our 7.6 s are a chain, and were not shortened. A bookie could open its storage while ZooKeeper has no quorum, which takes about 2 s on
five cores, but BookKeeper checks its cookie in ZooKeeper first. We suspected that ZooKeeper's election backs off during the long wait; that is already capped at 0.8 s.

### The source's failover
`--variant source-failover`, with a synchronous standby: **the lag was under 1 s again 7.7 s after the promotion,** and the goal is 5. No reader waited over 0.44 s.
5.3 s after the promotion, capture began to scan 445 MB of WAL for reports of DDL. What it did before was not traced.
Killing capture's node afterwards cost 6.4 s. That figure is doubtful: the run's median lag from each transaction's schedule was 5.4 s, while the live display mostly showed under 0.25 s. The load was probably behind its schedule on the new primary.

## ZooKeeper's leader does not take capture
A frozen leader was replaced after 1.0 s when ZooKeeper stayed up, and after 2.4 and 2.6 s when it seems to have stalled too. So the node that leads ZooKeeper lets the others take capture first: for 200 ms, and for 1.25 s at its start.
Afterwards two frozen capture nodes were replaced after 0.9 and 1.0 s. That shows no gain by itself, since no log says who led ZooKeeper. A later election of ZooKeeper's can still choose capture's node.
Not built: having each client prefer its own node's server, which would save the 1.7 s that it waits for a frozen follower.

## Wrong guesses
- **"The slot's `restart_lsn` trails because the source logs its running transactions only every 15 s."** Capture already asks for one each second. It trailed because each advance of the slot takes only one of them.
- **"A takeover has one slow step."** None takes more than a quarter.
