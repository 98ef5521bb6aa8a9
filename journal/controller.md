# One controller, and when a restarted server may answer

## The problem
The gate's leader decides which frames may be trimmed, which copy is given up or rebuilt, which copy a head reads, when a head may serve,
what is published, and where channels are applied. Those decisions were spread over a dozen kinds of thread, which shared two classes of some
twenty fields each under locks and read the real clock. The simulation ran a stand-in with one replica server, and so reached none of it.

## The shape
`core.controller.Controller` takes an event and the time, and returns actions. These options were reasoned about; only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Who runs it | A thread of its own, behind a queue | Adds a wake-up to each of three hops of every transaction, four with a head |
| | **The thread that has the event, under a lock** | Chosen. The hand-offs are the same as before |
| How work reaches a server | A queue of actions | It grows behind a frozen server, and its entries are stale when they run |
| | **One action at a time for each session; the next is decided when the answer comes** | Chosen. A publication always carries the latest LSN, and the order of steps (fence, wait for the lease, catch up, serve) is in `core` too |
| Apply limits | In the action | Every watermark report would cost nodes × channels |
| | **The action only says that they have changed; a link asks when it is ready to send** | Chosen, also for what may be trimmed |
| The status | Read the state under the lock | Building it would delay publishing |
| | **An immutable snapshot** | Chosen. Its parts now also belong to one instant |

We had planned to move one concern at a time. All of them read the same two classes, so each step would have needed both versions kept in step.
The controller was added whole instead, and the node switched to it in one commit.

It is not smaller. Outside the diagnosis, the gate had 4,200 lines in `node`. It now has 2,300 there and 4,500 in `core`, of which about 600 are the events and actions with their contracts.
One decision stays outside: when to resync a table that a copy has quarantined (`QuarantineRecovery`), since it interleaves with trials on the server.

## Measured
The commits before and after the switch, alternately, on an otherwise idle machine with 32 cores; three runs each, from the generator, every read checked.
The phases are short, so these figures compare the two commits and are not to be quoted.

```sh
./tidemark bench --seconds 12 --warm-up 8 --backlog 600000
./tidemark bench --shards 2 --copies 2 --rate 10000 --phases lag --seconds 12 --warm-up 8
```

| | Before | After |
|---|---|---|
| One server, the bank's load: p99 lag, ms | 25.2, 23.7, 25.1 | 24.8, 25.8, 24.3 |
| p99.9, ms | 32.4, 28.9, 31.5 | 33.8, 35.8, 31.6 |
| Cores used by the gate | 0.17, 0.18, 0.18 | 0.22, 0.22, 0.22 |
| Drain, thousand rows/s | 386, 402, 361 | 428, 417, 403 |
| Two shards of two copies: p50, ms | 20.1, 20.0, 17.8 | 18.8, 21.1, 18.9 |
| p99, ms | 32.9, 38.6, 28.4 | 30.8, 35.8, 29.8 |

The p99 is the same. The p99.9 on one server may be 2 ms worse, and the gate uses 0.04 cores more, probably for its tick every 10 ms. We know no reason
for the faster drain, and do not claim it. Clusters of hundreds of copies, where the one lock matters most, were not measured again.

## When a restarted server may answer
A server cannot tell a restart from a restored backup, so it must be given an upper bound on all that was ever published, and reach it (rule 7).
The bound used to be the gate. Behind a backlog that kept readers out for 123 s in one test, and for 27 s when a spare head merely took over. Without a gate it kept them out for good.

| Option | What goes wrong |
|---|---|
| Store each published LSN in ZooKeeper | Publishing waits for ZooKeeper, and a site that is cut off cannot read it |
| Store a ceiling there, ahead of publishing | Publishing stops when ZooKeeper does, and the server must still reach the ceiling |
| Trust a clean shutdown | A backup of a stopped server is one too |
| The gate remembers what it has published | A deposed gate may have published more, and a statement may commit although its answer is lost |
| **It remembers what it has proposed, and the copy refuses earlier terms** | Chosen (`RecoveryTarget`). It counts once the gate has confirmed that it still leads, which needs no capture |

A head publishes only what some copy of every shard has applied. So copies are marked as current too, in an unlogged table with the server's start time,
and one shard whose copies are all marked bounds the site for any gate. The old bound remains for when nothing else is known.

### Without a gate
An apply node that names the site does the work, with no need of ZooKeeper.

**A single head** gets the same bound from the copies (`HeadReopening`). Under load they are always a little ahead of the head, so the node publishes that LSN
first. Therefore the gate does not use its own memory of such a head: the node may have raised it meanwhile.

At first it would publish through any copy that had that LSN. A reading of the code found a way back from there, with three restored disks and a partition: a copy
that is restored to a *later* backup is ahead of the gate's bound for its shard, so the gate would later reopen the head lower. It now publishes only through copies that are marked as current.

**A single server** has no peer, so the apply nodes vouch for it (`ServerReopener`).

| Option | What goes wrong |
|---|---|
| A node remembers what it has reported, and publishes that | The gate's own bound no longer holds, since it may never have received the report |
| A node that has lost the gate sets a flag that stops publishing, and remembers the LSN | An old disk lacks the flag, and a frozen gate may still hold reports |
| **Publishing needs a node's permission for this start of the server** | Chosen. An old disk has no permission. A node forgets its LSN before it gives one |

`ReopeningTest` waited 0.14 s for a head or server behind a backlog, 1.4 to 1.5 s for a head without a gate, and 0.12 s for a single server without
one (three runs). It fails if the bound is the gate, if it is zero, if unmarked copies vouch, or if the remembered LSN is ignored.

### What still stays closed
- A site with two heads, 3 s after the last gate. Only a gate can know that the other head is not serving.
- Without a gate: a head when some copy of every shard has restarted too, or is down, or when it is behind the copies and all copies of one shard have restarted; a single server that restarts within half a second of losing the gate,
  or together with one of its apply nodes. Nothing that is left can tell this from a restored site.
- When the gate and a single server have both restarted, the server must apply what was queued by then.

The server itself keeps the list of those nodes, since [their files may differ](bugs/nodes-act-on-files-that-disagree.md).
`ServerReopener` is SQL and a loop in `node`, and the simulation does not run it.

## Two earlier observations
A sharded site once refused reads for 3.5 minutes after one head was emptied and the other returned with an old disk. We did not reproduce that run. Either
head had to reach the gate, which fits a site that was minutes behind, and now needs only what was published.

A rebuild from the source waits for a slow second site while the queues are at their cap. That is unchanged, and intended: the rebuild needs capture to read up to its
snapshot, and capture waits for every copy that still makes progress. Only a copy that has stalled for `apply.give-up` gives way.
