# Ten times the bank

The figures are in [a file of their own](many-machines-figures.md). Here are the bottlenecks, in the order in which we met them. To tell them apart, the gate and
each capture logged every second how far behind each stage was: reading the source, the watermarks, the best copy of each shard, the copy that the head reads, and the head.

## One capture is not enough
A row is 149 bytes from the source, so 1.2 million a second are 180 MB, and go out again three times to the queues. One TCP connection between
our machines carried 128 to 248 MB/s, and a capture on two cores does at most 440,000 rows a second.

| Option | Why not |
|---|---|
| One capture on a large machine, with more threads | Its one connection to the source ends near 1.6 million rows a second, with little left for catching up |
| One reader that hands rows on to senders elsewhere | The same connection, and one more hop |
| Compressing frames | It would save traffic and encryption at every size, but moves no limit far enough |
| **Several captures, to each of which the source sends only its own channels (a capture partition)** | Chosen. It is of no use for PostgreSQL, where [each slot decodes the whole WAL](one-reader.md) |

Only the last was built; the others were ruled out by this arithmetic. Little had to change, because a channel's content follows from the WAL alone and the gate
is only a minimum. A capture's fencing token also identifies its partition, so that one capture does not clean up another's ledgers. To prove that it has all that was published, a server needs the latest fencing token of
*every* partition. And no capture knows the gate, so each confirms the source's WAL up to the consistent LSN.

## Any two queue nodes that pause
With 420 ledgers placed at random on 16 bookies, the gate stalled for 0.2 s or more in 13 of 40 seconds. A frame waits when two of its three bookies pause, and
almost any two bookies share some ledger. Ledgers are now assigned in turn to fixed groups of bookies: with 15 bookies, 15 pairs matter, not 105. In the next run whose gate was not overloaded,
such a stall happened in 2 seconds of 40. Other things changed between those runs too, so the cause is likely, not proved.

## The gate's work grew with copies times flushes
Each time that the gate raises the apply limit, it gets a progress report back, and then has to commit on a copy to publish it. With 60 copies the gate used 1.8 of its two cores, and everything waited for it. Counting
packets showed 61 reports and about 50 commits a second for each copy, for 24 new limits: workers reported every intermediate step.

- Apply limits are now sent once per *report interval*, which grows with the cluster. The price is lag: the median is 45 ms on 10 machines, 72 on 50 and 110 on 99.
- A worker reports when it has nothing left to do, or after one interval. The gate fell to 1.0 to 1.2 cores.
- Capture lists only the channels that have new frames, and sends one watermark for all the others.

Publishing from the apply nodes would free the gate of its connections to the copies, and shorten its takeover too. It was not built.

## A new gate took 8 s
The new gate opened 240 connections at once with code that had never run, and asked its head about the shards in about 200 round trips, each competing with hundreds of threads.
Now its background tasks begin one by one after the first 100 report intervals, it asks the head once, and a spare gate warms up by connecting to a copy up to 1,000 times.
The time from taking over to serving went from 8.2 s to 2.9, 4.3 and then 2.3 s. With the time to notice the failure, that still missed the goal of 3 s.

The plan was a spare that keeps its connections open. But its log, and then a timeline of one takeover, showed that connecting was not the cost:

| Found | Now |
|---|---|
| The new gate's first channel assignment saw about half of the apply nodes, reassigned the others' copies, and moved them back 0.25 s later | It waits for all nodes, or until none has connected for ten report intervals |
| Each copy's publisher asked ZooKeeper for the LSN that it must reach before serving reads: 60 times ten reads, for a result that is not used behind a head | Only the head's publisher asks |
| 240 threads were started just to sleep until their background task was due | They start when it is due |
| Starting a thread waits until it has run, which took 25 ms while the others were busy. The last publisher began 1.5 s after the first | All wait until the last has been started |

The time from taking over to the head's first new LSN was 2.0 s without the last of these changes, and 0.6, 1.1, 1.2 and 1.2 s with it. Refusing other nodes' connections until all
copies were connected gave 1.0 and 1.7 s, and was dropped. So was the spare with open connections, which we never built: what it had checked about a copy could be out of date.

Some 8 s later, lag rose again in five of those six takeovers, to between 1.6 and 2.9 s. The captures were on time and the gate was not: it was opening 180 connections for
its background tasks, and its JIT was probably still compiling. The tasks now begin three report intervals apart. The price is that the last copy is first probed 10 s after a change of gate or head.
In the one takeover since, on quieter machines, the worst lag was 2.4 s, and the second rise was to 0.5 s.

## Pauses of single copies
A worker that has waited 3 ms for capture to push a frame reads the queue instead. That is so rare that the worker usually has to find a new ledger first, and may ask one bookie after another.
Now a pushed frame is still accepted while that read is under way (`FrameCache.race`). In two runs of 40 s on the same 60 machines, one after the other:

| Waits for frames | Over 30 ms | Over 100 ms | Longest |
|---|---|---|---|
| For the queue alone | 204 | 14 | 187 ms |
| For whichever is first | 31 | 0 | 52 ms |

The lag was no better in that pair, as the generator's machine was overloaded. A long pause of one capture was seen once more: for half a second TCP timed out on that node
and on two bookies, and no process was stalled. So the cause is probably the network, and only a second capture for each partition, running at the same time, could hide it.

## Aggregates on 30 shards
By the figures for 10 and 30, each shard adds about 12 ms. `postgres_fdw` begins a transaction, fetches estimates, opens a cursor, closes it and commits, on one shard after
another; only the rows are fetched from all at once. Now the commits are too (`parallel_commit`), which made no difference that we could measure. Doing without estimates would leave
three round trips, and 30 shards still no faster than 10 on this table. It takes connections of our own, which [were ruled out](fan-out.md).

## All ledgers changed at once
When a bookie's registration lapsed, each capture rolled all its ledgers over, and wrote every frame twice until ZooKeeper had recorded the change. When a ZooKeeper
server was lost in the same second, one capture stalled for 3 s; judging by how far its reading fell behind, it was short of CPU. Now 12 ledgers, or an eighth, roll over at a time. Losing a ZooKeeper
server has since cost 0.31 and 0.45 s.

## Losing one apply node would have moved most copies
Copies were assigned by index to the apply nodes that were present, so losing one node would have moved most of them. `ApplyNodeRoster` assigns them to the nodes in the cluster file, and
moves a copy only if all of its apply nodes are down. Likewise each bookie read every ledger's metadata every 2 s; all together now read about 500 records a second. Both were
found by reading, not by measuring.

## Wrong guesses
- Pauses of about 200 ms looked like TCP's minimum retransmission timeout. Lowering that to 20 ms did not remove them, and gave the worst run. The network tunnel underneath had
  retransmissions of its own, and once a capture had its watermarks a second before the gate received them.
- On 50 machines we ran 3 captures and 12 bookies, which suits the steady load. They drained 791,000 rows a second with the copies almost idle; 8 and 8 drained twice that.
- The loops over all channels in the gate and the workers were to be rewritten. At 1,000 channels they cost the gate 0.15 cores and no lag that we could measure, so they stay.
