# Ten times the bank

The figures are in [docs/scale.md](../docs/scale.md). Here are the bottlenecks, in the order in which we met them. To tell them apart, the gate and
each capture logged every second how far behind they were: reading, marks, the best copy of each shard, the copy being read, and the head.

## One capture is not enough
A row is 149 bytes from the source, so 1.2 million a second are 180 MB, and go out again three times to the queues. One TCP connection between
our machines carried 128 to 248 MB/s, and a capture on two cores does at most 440,000 rows a second.

| Option | Why not |
|---|---|
| One capture on a large machine, with more threads | Its one connection to the source ends near 1.6 million rows a second, with little left for catching up |
| One reader that hands rows on to senders elsewhere | The same connection, and one more hop |
| Compressing frames | It would save traffic and encryption at every size, but moves no limit far enough |
| **Several captures, each sent its own share by the source** | Chosen. It is of no use for PostgreSQL, where [each slot decodes the whole log](one-reader.md) |

Only the last was built; the others were ruled out by this arithmetic. Little had to change, because a channel's content follows from the log alone and the gate
is only a minimum. An attempt's number tells its share, so that one capture does not sweep up another's ledgers. A server's proof needs the latest attempt of
*every* share. And no capture knows the gate, so each releases the log up to the consistent LSN.

## Any two queue nodes that pause
With 420 ledgers placed at random on 16 nodes, the gate stood still for 0.2 s or more in 13 of 40 seconds. A frame waits when two of its three nodes do, and
some ledger has almost any two. Ledgers now go round fixed groups: 15 nodes make 15 pairs that matter, not 105. In the next run whose gate was not overloaded,
that happened in 2 seconds of 40. Other things changed between those runs too, so the cause is likely, not proved.

## The gate's work was copies times cuts
Each clearance comes back as a reach and then as a commit on a copy. With 60 copies the gate used 1.8 of its two cores, and everything waited for it. Counting
packets showed 61 reaches and about 50 commits a second for each copy, for 24 clearances: workers reported every step on the way.

- Clearances go out once a round, and the round grows with the cluster. The price is lag: the median is 45 ms on 10 machines, 72 on 50 and 110 on 99.
- A worker reports when it has nothing left to do, or after a round. The gate fell to 1.0 to 1.2 cores.
- Capture names only the channels with news, and one mark for all the others.

Publishing from the apply nodes would free the gate of its connections to the copies, and shorten its takeover too. It was not built.

## A new gate took 8 s
It opened 240 connections at once with code that had never run, and asked its head about the shards in about 200 round trips, each behind hundreds of threads.
Now its chores begin one by one after the first 100 rounds, it asks the head once, and a spare rehearses the connection to a copy up to 1,000 times.
From taking over to serving went from 8.2 s to 2.9, 4.3 and then 2.3 s. With the time to notice, that still missed the goal of 3 s.

The plan was a spare that keeps its connections open. But its log, and then a timeline of one takeover, showed that connecting was not the cost:

| Found | Now |
|---|---|
| Its first placement saw about half of the apply nodes, gave the others' copies away, and gave them back 0.25 s later | It waits for all, or until none has come for ten rounds |
| Each copy's keeper asked ZooKeeper for a proof, 60 times ten reads, which behind a head nobody uses | Only the head's keeper asks |
| 240 threads were started just to sleep until their chore was due | They start when it is |
| Starting a thread waits until it has run, which took 25 ms among those at work. The last keeper began 1.5 s after the first | All wait for the last to be started |

From taking over to the head's first new LSN took 2.0 s without the last of these, and 0.6, 1.1, 1.2 and 1.2 s with it. Keeping the links shut until all
copies were connected gave 1.0 and 1.7 s, and was dropped. So was the connected spare, unbuilt: what it had checked of a copy could be out of date.

Some 8 s later, lag rose again in five of those six takeovers, to between 1.6 and 2.9 s. The captures were on time and the gate was not: it was opening 180 connections for
its chores, and probably still compiling. They now begin three rounds apart. The price is that the last copy is first probed 10 s after a change of gate or head.
In the one takeover since, on quieter machines, the worst lag was 2.4 s, and the second rise was to 0.5 s.

## Pauses of single copies
A worker that has waited 3 ms for the feed reads the queue. That is so rare that it mostly has a new ledger to find, and may ask one node after another.
Now the feed may still win while that read is under way (`FrameCache.race`). In two runs of 40 s on the same 60 machines, one after the other:

| Waits for frames | Over 30 ms | Over 100 ms | Longest |
|---|---|---|---|
| For the queue alone | 204 | 14 | 187 ms |
| For whichever is first | 31 | 0 | 52 ms |

The lag was no better in that pair, as the generator's machine was starved. The long pause of a capture was seen once more: for half a second TCP timed out on it
and on two queue nodes, and no process stood still. So it is probably the network's, and only a second capture for each share, running at the same time, could hide it.

## Aggregates on 30 shards
By the figures for 10 and 30, each shard adds about 12 ms. `postgres_fdw` begins a transaction, fetches estimates, opens a cursor, closes it and commits, on one shard after
another; only the rows are fetched from all at once. Now the commits are too (`parallel_commit`), which made no difference that we could measure. Doing without estimates would leave
three round trips, and 30 shards still no faster than 10 on this table. It takes connections of our own, which [were ruled out](fan-out.md).

## All ledgers changed at once
When a queue node's registration lapsed, each capture changed all its ledgers, and wrote every frame twice until ZooKeeper had the change. When a coordination
node was lost in the same second, one capture stalled for 3 s; it was short of processor time, by the lag of its reading. Now 12 ledgers, or an eighth, change at a time. The loss of a coordination
node has since cost 0.31 and 0.45 s.

## Placement moved everything
Copies were dealt to the apply nodes that were present, by index, so one loss would have moved most of them. `ApplyNodeRoster` deals them to the nodes in the cluster file, and
moves only a copy whose whole crew is away. Likewise each queue node read every ledger's record every 2 s; all together now read about 500 a second. Both were
found by reading, not by measuring.

## Wrong guesses
- Pauses of about 200 ms looked like TCP's least timeout. Lowering that to 20 ms did not remove them, and gave the worst run. The tunnel beneath had
  retransmissions of its own, and once a capture had its marks for a second before the gate did.
- We gave 50 machines 3 captures and 12 queue nodes, as suits the steady load. They drained 791,000 rows a second with the copies almost idle; 8 and 8 drained twice that.
- The loops over all channels in the gate and the workers were to be rewritten. At 1,000 channels they cost the gate 0.15 cores and no lag that we could measure, so they stay.
