# Failover without waiting for ZooKeeper

## The problem
On 24 machines, losing the gate node caused 3.9 to 7.3 s of lag against a goal of 3, and losing the capture node up to 5.9 against 5.
An unresponsive ZooKeeper server caused 2.6 to 7 s, although no data passes through ZooKeeper. The time went into these steps:

| Step | Before | Now |
|---|---|---|
| Noticing that a leader is gone | Its ZooKeeper session expires: 2.5 s and up to one ZooKeeper tick | It sends no heartbeat for 1 s |
| A leader whose ZooKeeper server is unresponsive | Loses its session, and with it the leadership | Nothing happens |
| Finding the new gate | 2 s of silence on the old connection, then ask ZooKeeper and connect | The connection is already open |
| Apply workers | Reconnect, claim their channels, reopen the queues | Keep running, if they are assigned the same channels |
| The head | Gets a new lease: the copies are fenced, the head must prove that it has all that was published, and 2.2 s more pass if any copy is unreachable | Its lease is resumed; reads are not refused |

## Who decides that a leader is gone
| Option | What goes wrong |
|---|---|
| A shorter ZooKeeper session | Every brief ZooKeeper delay becomes a failover |
| Heartbeats sent directly to the spare node | If only that connection is cut, the two nodes take the leadership from each other for ever |
| Heartbeats written to ZooKeeper | A leader whose ZooKeeper server is unresponsive looks dead for the seconds that its client needs to move to another server |
| **Both kinds of heartbeat must stop** | Chosen. A leader that has lost only ZooKeeper is replaced after 15 s, since it cannot assign channels to workers |

The leader is named in an ordinary ZooKeeper record. A spare takes over with a compare-and-set, which also checks that the leader has written
no heartbeat in the meantime (`LeaderRecord`). The decisions are in `core.election`, where the [simulation](simulation.md) runs them.

**In theory, this broke the heads' lease.** A gate that is cut off together with a head and some copies used to stop when its ZooKeeper session
expired. Now it keeps running, and would renew that head's lease for ever. So a lease is counted from the last time at which the gate was *certain*
to be the leader: its last heartbeat in ZooKeeper, or the last direct heartbeat that every other candidate has acknowledged. Its successor has seen either,
and works out from that time when the old lease expires. This also fixes an older defect, in which a replaced gate wakes up and renews the lease once.
There are two costs. With two heads, reads stop 3 s after the gate has lost contact with both ZooKeeper and a spare. And a node with the gate role
takes over only from a leader [whose file has it](bugs/nodes-act-on-files-that-disagree.md).

## A leader that does not know that it was replaced
A black-box fault test cut the leading gate off from all nodes for 7 s. It went on answering `/status` as the leader, and 44 answers had a lower LSN than
an earlier one. A gate in doubt only waited 0.5 s, to let its successor answer first, which does nothing for a caller who cannot reach the successor.

| Option | What goes wrong |
|---|---|
| A lease of 1 s from the last heartbeat | A spare also takes over from a leader that has lost only ZooKeeper, so it would have to wait the lease out. And the clock of a suspended machine may not count the pause |
| Read the term from ZooKeeper for each answer | No status while ZooKeeper is down, though replication goes on |
| **For each answer, a heartbeat sent after the request came, which ZooKeeper or every spare acknowledges** | Chosen (`Leadership.awaitProof`). It needs no clock, and a gate without a spare needs no proof, so a starved `run` cannot flap |

A spare's acknowledgement counts only if it has read a term from ZooKeeper: after a restart it acknowledges any heartbeat, though it may have led meanwhile.
At first the heads' lease was exempt from that rule, and the [simulation](simulation.md#what-was-found-in-the-cluster) showed two heads answering.
The price: a leader that has lost both ZooKeeper and a spare gives no status, and the caller gets what the databases can tell. The added round trip was not measured.

## Measured
Seconds from `SIGSTOP`, with 40 channels, 2 shards of 2 copies and 20 transactions a second, on 4 cores of a machine at a load
average near 80. One run each.

| Role that fails; the JVM that replaces it | Spare takes over | Channels assigned (gate), or queues fenced (capture) | Head open (gate), or WAL streaming (capture) | First new row |
|---|---|---|---|---|
| Gate, a JVM that has led before | 0.86 | 0.95 | 1.17 | 1.25 |
| Gate, a fresh one (two runs) | 0.91, 0.96 | 1.52, 1.22 | 3.04, 1.94 | 3.36, 2.24 |
| Capture, has led before | 0.91 | 1.73 | 2.09 | 2.25 |
| Capture, fresh (two runs) | 0.97, 0.97 | 2.39, 2.41 | 3.13, 3.32 | 3.55, 3.79 |

The remaining time goes into code that has not run before: some 400 classes are loaded during a takeover. Since these runs, background work such as removing old row versions
waits until the takeover is done, and a head whose tables are up to date is left alone; that change was not timed separately. With TLS, a fresh capture process on 2 cores
at the bank's load fell behind for 45 s. The likely cause is that Java's cipher is fast only once the JIT has compiled it. So a spare now warms up by
writing 20,000 entries to a ledger of its own; its cipher code had been compiled when we first looked, 15 s later.

In `scenario failover --variant blackout`, pausing each ZooKeeper server in turn gave a worst lag of 0.46 s, and 8 s without a ZooKeeper
quorum gave 0.20 s. Pausing the gate, a head and a copy together gave 4.1 s of lag, and readers had no answer for 3.8 s. See also [the cost of other faults](fault-costs.md#on-one-machine).

## Readers of a lost copy
The gate queries every copy *through the head* (`CopyHealthProbe`), so it sees what readers see. It moves readers to another copy when the answer is
200 ms late, and to another head when this head can reach no copy of a shard. Readers that are already waiting for the lost copy are harder: their sessions have to be terminated.
The table gives the seconds until the error reached a JDBC client, with PostgreSQL 15 / 18:

| The reader | Copy frozen; session terminated after 0.37 s | Packets dropped; terminated after 0.37 s | Packets dropped; `tcp_user_timeout` 100 ms, terminated after 0.58 s |
|---|---|---|---|
| Begins its remote transaction | 0.38 / 0.38 | 0.38 / 0.38 | 1.56 / 0.59 |
| Is in the middle of it | Over 5 / over 5 | 1.42 / 1.39 | 0.54 / 0.52 |

A terminated session first tries to cancel its remote statement, and cannot be interrupted while it does so. Therefore readers that began after the copy stopped
responding are terminated at once, and the others only after their connection has had time to fail. **Reads that were already running on a frozen copy
still hang** until the client's own timeout, so the goal of 0.5 s is missed for a reader that is never idle.

## What went wrong
- Moving readers after a fixed 200 ms caused a feedback loop on 2 cores: each move makes every reader reconnect and plan again, and short-lived
  backends took half of PostgreSQL's time. The timeout is now three times the slowest recent wait (`AdaptiveTimeout`).
- A lost head's transactions stayed open on the copies, and within minutes the dead rows that they kept had slowed the site down. Fencing the old head now terminates them.
- On 2 overloaded cores, the scenario `crash random` once stalled with capture's heap full. In another such run, 122,000 writes of small frames
  were waiting in the BookKeeper client's own thread, where they timed out and were sent again. The number of frames in flight is now limited, as well as their bytes.
- A copy counted as alive while *any* of its channels consumed frames, so a copy with one blocked channel was never dropped from queue retention.
- The lab's checker once reported that reads were refused for 21 s, and probably caused that itself. Its final comparison abandons a long read after
  1, 2, 4 and 8 s, with no other reader running, and that was timed as an outage. We inferred this from the code; the final comparison is no longer timed.

## Not changed
A first start still needs all three ZooKeeper servers. Two empty servers cannot tell a first start from the case in which one of them has lost
its disk and the other had never joined. The same is true of two that restart with old transaction logs ([old disks](old-disks.md)).
Losing a machine that is both the gate and ZooKeeper's leader adds the time of a ZooKeeper election; that was not measured.

## Details that the manual leaves out

### When a leader is replaced

A gate or capture leader is replaced at once if its link closes and its port refuses a new one. Otherwise it has to be silent for 1 s, both in ZooKeeper and to its spare, or for 0.6 s if
its heartbeats have been on time for 10 to 20 s. A leader that loses only its connection to ZooKeeper stays the leader.

### The faults of the scenario

[Their costs](fault-costs.md#on-one-machine) were measured before the first release.

| Fault | How it is made |
|---|---|
| `kill`, `pause` | `SIGKILL`, `SIGSTOP`, for at least 4 s (10 s at full size). For `site`, of the second site's server |
| `cut` | Proxies stop forwarding traffic. A bookie keeps its connection to ZooKeeper. Capture, gate and apply nodes lose ZooKeeper and their links to other nodes, but keep the queues and databases, where they could do harm |
| `one-way` | The same proxies hold back only what the machine sends |
| `half-cut` | A cut from Tidemark's nodes alone. Heads still reach the copy; readers still reach the head, and the head reaches the copies |
| `head-cut` | A cut from the heads alone |
| `slow-disk` | PostgreSQL sleeps 100 ms before each flush of its WAL. A bookie's answers are delayed by the same time |
| `full-disk` | Every write to a file fails (it needs `prlimit`). For the queues, see `throttle disk` and `FullDiskTest` |
| `old-disk`, `empty-disk` | The machine returns with an image of its data directory from some seconds before, or with an empty one |
| `given-up` | A copy stays dead until the frames that it needs are trimmed |
| `rolling` | Each machine of the role is stopped cleanly and started again, in turn |
| `capture-half-cut`, `gate-half-cut`, `apply-half-cut` | The node loses the source or the copies, and nothing else. The link stays cut until the lag is gone |
| `capture-slow-link`, `head-slow-link` | The same with a link that passes 32 kB every 300 ms |
| `nodes-rolling`, `restart-beside-dead`, `two-return`, `node-replaced` | On three nodes with all roles: each restarts in turn; one restarts while another is dead; all is killed, and one node stays dead; a dead node is replaced under a new name |
| `blackout` | Each ZooKeeper server is paused, then two at once; then gate, head and a copy together; then everything is killed |
| `queue-last-witness` | Of the two bookies that acknowledged some frames, one returns with an old disk and the other is cut off, while capture restarts. Capture must wait, not drop them |
