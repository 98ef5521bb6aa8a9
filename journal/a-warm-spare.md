# A warm spare

## The problem
A lost capture node cost 10 to 15 s of lag on separate machines, and [3.4 to 4.3 s](handing-over.md#at-the-banks-load) on one quiet one. Amid a batch, all of it was read and queued again. A node's return cost 3 to 22 s.
The goals are 2 s and 0.2 s, at the bank's load.

## What follows the WAL
| Option | |
|---|---|
| A spare that reads beside the leader, and keeps the last seconds of events | 100 MB at the bank's load, and it needs a second reading of its own. Not built |
| The leader sends its decoder's state | That is most of the WAL again, and warms no compiler. Not built |
| **A spare that stays behind** | It reads only as far as no successor can need a commit (`SourceDivergenceCheck.neededAfter`), so it keeps no window. The leader has read that WAL twice |

A takeover is the ordinary start with all its checks. Only the decoder, its catalogs and the schema's history are handed over, and they go on over the new leader's connections. So whatever is in doubt is an ordinary start.
The leader records its last commit ten times a second while it has an heir, where it was once. That is how far the heir trails, and how much is read again.

**Not closed:** the heir's stream has no second reading. If the source is reverted with its memory, and the heir has received WAL that a throttled leader never got, the heir's catalogs and open transactions
may be of the lost history. The records of both histories would have to line up to the byte, and the heir would have to take over before the leader's attempt ends.

## Amid a batch
| Option | |
|---|---|
| Spool the transaction, and send it again | A gigabyte through the queues, and the replica writes it again |
| Cut the stream back to a place that both know | Rows that were written early would have to be taken back |
| Name each change by its place in the WAL | Rows travel in runs that have none, and a rollback removes changes from the leader's memory or from the queue, by timing |
| **Each frame tallies its channel's open streams** | The successor sends a channel nothing, not even a rollback, until its own count and sum of hashes equal the queue's |

The heir keeps the last 11 MB of a transaction, which is more than the leader holds, and a tally of the rest. Workers keep what is staged if a frame says that an earlier attempt has numbered its streams.
A tally that never matches ends the attempt, and the next is an ordinary one. A transaction with DDL, `TRUNCATE` or a large value cannot be tallied, since capture has more state for it than its changes.

In 1,500 seeds of the simulation's kind `HEIRS`, 308 runs went on with a stream and 258 met a doubt. None broke a promise. With a tally that accepts one change too few, 33 of 150 seeds fail.

## Noticing
| Evidence | Wait |
|---|---|
| The heartbeats' link closes, and the port refuses | None. A killed node was replaced after 0.22 s, where it was 1.0 |
| Silence, after 10 to 20 s in which no gap was over 150 ms | 0.6 s |
| Any other silence | 1 s, as before |

Whoever notices a silence leaves that node's ZooKeeper server (`SilentServers`), for which a client would wait 1.7 s and a follower 1.25. False takeovers on saturated cores were not counted again for half an hour; none was seen in the runs below.

## The node that applies
A site of real tables keeps its node when another returns, also under a new gate. A spare prepares 64 MB of batches that are committed already. It reads their positions from the replica, so the protocol did not change.
A new loop begins with an eighth of a batch. Neither of these two was measured by itself. The spare opens its connections only when it takes over.

On `versions` a returning node still gets channels at once. It first closes its connections to bookies that do not answer (`BookieProbe`). No real network cut has tried that.

## Measured
`core` with 500 tables at 25,000 transactions a second, three like nodes, one server of real tables, 32 quiet cores, and an archive of classes. **No case has more than three runs, and most have fewer.** Every read and row was right.
The figures with † are from one run of `3ca87de0` with only `capture-node-frozen,capture-node-killed`, in which the host withheld 0.6 cores on average. In the two runs before it, a sampler of stacks ran during each takeover.

```sh
journal/experiments/failover/timeline.py FOLDER 170 failover --workload core --size full --layout tables \
  --variant capture-node-killed,gate-node-frozen,capture-node-frozen,gate-node-killed,idle-node-frozen
```

| Worst lag, s | The loss | The return |
|---|---|---|
| Capture's node is killed | **2.4,** 1.9, **2.2**† | **0.9, 0.5, 0.4**† |
| The node of the gate, which also applies, is killed | **2.3** | **0.4** |
| That node is frozen | **2.6, 2.8** | **0.4, 0.2** |
| Capture's node is frozen | **2.2**†. Before the first two fixes below it was 9.6 and 9.0 | 0.15, **0.5, 0.26**† |
| An idle node is frozen | 0.3 | 0.1 |

In the two slow runs the frozen node also led ZooKeeper. Whether it did in the third was not recorded.
The peaks at a return come seconds after it, and may be those of the partitions' rolls; that was not traced. A node's resident size was 940 to 1,275 MB, against a goal of 1,024.

Amid the batch of five million rows, on `bank`, capture followed the source again 1.8 s after the kill at 25,000 transactions a second, and 1.2 s at 12,000. It went on with the open stream both times.
**The lag was not measured there:** the checker showed none even while capture was dead, and neither run reached the batch's end in its time. At the small size on crowded cores it was 2.5 s, until the batch was visible.

## What stands in the way
The quicker kill of capture's node, in seconds:

| Noticing | Records in ZooKeeper | Fencing | Ten connections to the source, and its checks | Rereading, and the admission | The first look, and the first batch |
|---|---|---|---|---|---|
| 0.22 | 0.13 | 0.24 | 0.42 | 0.35 | 0.55 |

It is a chain of some seventy steps, of which few take over 50 ms. The connections and the checks need no fence, and could run beside it, or be kept open. A frozen node adds 0.4 to 0.8 s.
When the gate's node is frozen, noticing took 1.06 s and the new term 0.3. The other 1.3 s are the apply node's connections, its first batch, and the start of the server's workers.

## What went wrong
- **Recovery reads in batches of four** were meant to save round trips. BookKeeper's setting for parallel recovery reads does nothing, and within one read it asks no further bookie once any has answered.
  So fencing waited 5 s for a frozen bookie, with 40 channels and never with 6. The setting is as before again, and the one run at full size since then had no such wait. One on crowded cores still took 5.3 s, where every step took ten times as long as usual. We blamed empty ledgers and ZooKeeper's sessions first, and built a probe against the former, which is not kept.
- A heartbeat that was first seen after ZooKeeper's election began the wait for silence again, for 1.2 s.
- That election also failed the wait for the lead, which closed the spare's decoder just before it was needed.
- We expected the decoder to be most of a takeover. At a small load the warm one gained nothing: 4.0 s for 4.1, on saturated cores. All the rest was cold code, too.

## Details that the manual leaves out

### Warm spares

They need no setting. Capture and the gate go to different nodes where they can, and avoid the node that leads ZooKeeper.

| Role | What a spare does | What that costs |
|---|---|---|
| Capture | One spare, the *heir*, decodes the WAL a moment behind the leader. It goes on from there, also amid a large transaction | One more stream of the WAL, and one of `max_wal_senders`, if four are free. It has no slot, and holds nothing back on the source. It keeps up to 33 MB of open transactions' rows |
| Apply, for real tables | It prepares 64 MB of batches that are committed already, and throws them away. The site keeps its node when another returns | A session on the replica meanwhile, and reads of the queues |

The heir logs *this spare has caught up with capture*, or why it cannot follow. A takeover is an ordinary start of capture, which reads open transactions again, if:

- the walsender decodes, or the heir has yet to catch up;
- a large open transaction has changed a schema, truncated a table, or written a value above 64 kB;
- the queues do not have those rows of an open transaction that the heir expects.

At the bank's load on real tables, a lost node has cost 1.9 to 2.8 s of lag, and its return up to 0.9 s (the method).
On the layout `versions`, a node that returns gets its share of the channels back, and all workers of its copies restart.
