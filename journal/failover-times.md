# The failover goals that were missed

## The problem
The goals are 0.5 s of lag for a lost bookie, ZooKeeper server or copy, and 3 s for capture. [Earlier tests](fault-costs.md#the-black-box-test) gave 6.2 s for
a bookie's slow disk, 2.4 s for a ZooKeeper server, 3.0 s for a frozen copy and 8.3 s for capture from PostgreSQL.
We measured each again on 18 virtual machines at 5,000 transactions a second ([the scripts](experiments/failover)). Each machine also logged the stalls of
its own processor, disk and network, to rule those out. The figures here are single faults; [the final ones](fault-costs.md#the-failover-goals) are in the docs.

## Capture from PostgreSQL
Six takeovers cost 2.4 to 3.7 s. The logs of capture and the source showed where the time went:

| Step | Before | Now |
|---|---|---|
| The spare notices | 1.05 s | The same |
| It fences 41 queues | 0.3 to 0.5 s | The same |
| It ends the walsender of a frozen leader | 0.3 s: `pg_terminate_backend` looks every 100 ms, and a walsender with a full socket needs a second signal | 0.02 s: it is signalled every 10 ms |
| The new walsender reads the WAL from the slot's `restart_lsn` | 110 to 125 MB, in 1.2 to 1.35 s | 1 to 13 MB, in 0.1 to 0.2 s |

The last step grows with the load, and with every large transaction in that WAL. Logical decoding can restart only at a record that lists the running
transactions. PostgreSQL writes one every 15 s, and the slot trails by up to two of them.

| Option | What goes wrong |
|---|---|
| The spare decodes a slot of its own all the time | It doubles the source's work. Not built |
| Create and drop a temporary slot, which writes such a record | It works on 15 too, but needs a free slot and waits for every open transaction. Not built |
| **Call `pg_log_standby_snapshot()` after every 8 MB, at most once a second** | Chosen (`StandbySnapshotRequester`). The physical decoder already did so for its handovers, and now shares this code |

**PostgreSQL 15 lacks the function,** and a hosted service may withhold it; a takeover there is as slow as before, less the 0.3 s.
Each record costs the walsender a few fsyncs. Lag at rest was no worse, but we did not compare the two in turn.

**A large transaction that is open during the takeover is still decoded again from its start.** With 400,000 rows every 37 s and a schema change every 1.7 s,
as in the test that gave 8.3 s, six of eight takeovers cost 1.7 to 2.1 s. The other two fell to a spare that had been started 10 s earlier and
was still warming up: 3.1 s, and 7.0 s in the middle of the large transaction, which by itself causes 1.3 to 2.3 s.

## Bookies
A bookie's loss cost nothing, but **its return did:** 0.14 to 1.7 s after six seconds frozen or cut off. A slow disk gave 0.7 and 0.8 s, after 35 s or more.
We first suspected the garbage collector, the workers' reads, and the change of ledgers that follows a return. No collection took 60 ms, and no read 90 ms, at those times.
Stack dumps of capture, taken whenever the watermark stood still, showed BookKeeper's one I/O thread flushing its socket to the bookie that had returned.
It had kept every frame for it, up to 96 MB, though all had long been acknowledged by the other two. The new frames for those two waited behind them.
That grows with the load, so it probably explains the 6.2 s at the bank's load, which we did not run again.

| Option | What goes wrong |
|---|---|
| A smaller limit on the socket's buffer | A burst after a stall reaches it on all three bookies, and the ledger fails |
| An I/O thread for each bookie | The useless writes still take memory, and one of two cores |
| Fail the writes to a bookie that is late | If a second bookie stops just as the first returns, frames with one acknowledgement wait for a timeout, and then for ZooKeeper |
| **Hold back its writes, and drop each once the other two have acknowledged it** | Chosen (`WriteScheduler`); the others were not built. A frame that still needs this bookie is always sent |

A bookie lags if it owes an answer 250 ms after that entry reached its quorum. So nothing is held back when all are slow, and a busy machine causes no false alarm
beyond a missing third replica. Five seconds after the last dropped write, capture changes ledgers, and the bookie fetches the gaps from the others (`LaggingBookieTest`).
The price is that these frames are on two disks until then; two were all that an acknowledgement ever meant. Afterwards the same faults cost 0.15 to 0.17 s, as at rest.

## ZooKeeper
Killing, freezing or cutting off any one server, the leader too, cost nothing even before: 0.15 to 0.30 s. The unexplained 2.4 s began three seconds after its fault, in a run in
which the other gate node was already gone. Three seconds is a head's lease, and a gate without its spare can [renew that only through ZooKeeper](failover.md#who-decides-that-a-leader-is-gone).
Cutting off a ZooKeeper server together with the spare gate did get reads refused, for 0.17 s, in one try of three. That is a single fault where roles share machines.

ZooKeeper's client takes so long because it sleeps for up to 1 s before each try and 1 s after each round, and waits for the lost server in every round.

| Option | What goes wrong |
|---|---|
| A longer lease | Losing a head together with a copy would miss its goal of 5 s |
| A session with each server, used in turn | Every caller would need to change. Not built |
| **For 3 s after a loss, skip the sleeps and the silent servers** (`PromptHostProvider`), and let followers give up on a silent leader after 1.25 s instead of 2 | Chosen. A false alarm costs an election of about 0.5 s, for which no frame and no reader waits |

No read was refused in three more tries. Cutting off the capture leader, a bookie and a ZooKeeper server together went from 3.9 to 4.4 s down to 3.0 to 3.9 s, and 2.0 s once. That **still misses** capture's
goal, since the takeover needs ZooKeeper.

One such try cost 14.9 s. The ZooKeeper server of the try before had not rejoined, seven seconds after its partition had healed, so there was no quorum. Its votes were waiting
in connections whose retransmission timer had backed off. That delay recurred in four of five more tries. A member that hears nobody for 3 s now connects anew (`GuardedQuorumPeer`), and was back about 1 s after each of three partitions.

## Copies
The gate moves readers off a silent copy in time: reads that begin afterwards had 0.27 to 0.47 s of lag. The misses come from **the one read that is under way** on the copy.
A probe that reads without pause on one connection nearly always has one, so we now report both that and a pool of connections.

The gate terminates such a session, and the head sends the error at once. But a driver returns only when the connection closes, and `postgres_fdw` first cancels its remote statement.
That takes a new connection to the silent copy, and cannot be interrupted. It ends early only if the old connection has failed: after 0.5 s for a machine that is cut off, and
never for a frozen process, whose kernel still acknowledges packets.

| Option | What goes wrong |
|---|---|
| A shorter `tcp_user_timeout` | Linux counts it from the second retransmission, so 0.4 s remain. It does nothing for a frozen process |
| `pg_cancel_backend`, or `parallel_abort` | The same cancel request blocks |
| A relay between head and copies, which could reset the connections | One more hop and one more process in every read, on machines that now run only PostgreSQL |
| Terminating the sessions later, so that the client's own timeout comes first | It would suit our probe's timeout of 1 s, and no one else |

We built none of them, and **the goal stays missed for a read that is under way.**

Our first timetable struck the two copies of a shard 15 s apart, which gave 1.9 and 2.4 s for all readers: the first was still catching up after its restart. That is two faults at once, so they are now 45 s or more apart.
