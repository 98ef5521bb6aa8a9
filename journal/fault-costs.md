# What faults cost before the first release

The first two parts are from separate machines. [failover-times](failover-times.md) has the causes.

## The failover goals

The worst lag in seconds, over the fault and the return, in three runs: two on `ec136583` and one on `1e2370ce`. A bold figure misses its goal.

| | Goal | Killed | Frozen | Cut off | Slow disk |
|---|---|---|---|---|---|
| A bookie | 0.5 | 0.18, 0.16, 0.22 | 0.16, 0.13, 0.17 | 0.11, 0.19, 0.11 | 0.18, 0.20, 0.27 |
| A ZooKeeper server: the worst of all three, the leader among them | 0.5 | 0.15, 0.18, 0.22 | 0.18, 0.24, 0.23 | 0.18, 0.19, 0.21 | |
| The copy that is read, for a pool of connections | 0.5 | 0.17, 0.21, 0.24 | 0.33, 0.34, 0.47 | 0.34, 0.40, 0.37 | |
| The same, for one connection that is always in a read | 0.5 | 0.21, 0.24, 0.25 | **1.88, 1.78, 1.87** | **0.76, 0.74, 0.83** | |
| Capture from PostgreSQL | 3 | 2.49, 2.23, 2.38 | 2.57, 2.28, 2.97 | 1.70, 1.84, 1.84 | |
| The same with physical decoding, when it worked without the walsender: three faults of each kind in one earlier run | 3 | 2.25, 1.93, 2.47 | 2.98, 1.84, 2.61 | 1.73, 1.69, 1.70 | |

These are 18 virtual machines of one to four cores, each with one role, and mutual TLS: two shards of two copies, each with its apply node, two heads, and a spare gate and capture.
Their network is tunnelled and their speeds vary, by up to a factor of two. The load is **5,000 transactions a second, a fifth of the bank's,** from PostgreSQL 18 on 40 channels.
The median lag was 53, 59 and 73 ms. A fault lasts 5 or 6 s, and a slow disk does 20 operations and 2 MB a second for 30 s. None of 89,547 checked reads was wrong, and after each run
all rows equalled the source's. [The scripts and each second's lag](experiments/failover) are in the journal, as are [the causes of the earlier misses](failover-times.md).

What still misses:
- **A read that is under way on a copy that falls silent** hangs, on a frozen one until the client's timeout, which was 1 s here. `postgres_fdw` cannot be interrupted. Later reads are not held up.
- **Capture lost in the middle of a large transaction** has to decode it again. That cost 7.0 s for 400,000 rows, with a spare that had been up for only 10 s; such a spare also took 3.1 s once without one.
- **Capture lost together with a ZooKeeper server and a bookie,** as when they share a machine, cost up to 3.9 s.
- **On PostgreSQL 15,** or without the right to call `pg_log_standby_snapshot()`, a new capture waits for the source to read up to 30 s of WAL again. That was 1.2 s more at this load.

## The black-box test

The rest of this page is older than those figures, and has more kinds of fault, at a higher load. It gives what each cost in a black-box fault test. [The journal](promise-checks.md#at-the-banks-load) says how the answers were judged, and
that none was wrong. The scripts, and the [runs on earlier commits](experiments/audit/earlier.md), are
[in the journal](experiments/audit).

### The set-up

24 virtual machines, about 2 ms apart, with mutual TLS, on Java 25 and PostgreSQL 18. Their network is tunnelled and their speeds vary, by up to a factor of two.

| Role | Generator and clients | ZooKeeper | Queue (bookies) | Capture | Gate | Apply | Copy | Head |
|---|---|---|---|---|---|---|---|---|
| Machines | 1 | 3 | 3 | 2 partitions × 2 | 2 | 3 | 3 shards × 2 | 2 |
| Cores each | 8 | 1 | 2 | 2 | 2 | 2 | 2 | 2 |

The load is the bank's: **25,000 transactions (120,000 rows) a second** on 40 channels. One reader asks for 30 keys from all shards, again and again, and goes to
the next head after an error or 2 s of silence. It gives the *lag* and the *time without an answer*.

### One machine at a time

A cell is the worst lag / the longest time without an answer, in seconds, over the fault and the return, on `2fe6e39`. Each is one
run; where both machines of a pair were hit, the cell has the worse result. The median lag was 0.16 s. A bold figure misses a
goal. The goal for time without an answer is 5 s.

| Fault | Queue | ZooKeeper | Capture | Gate | Apply | Copy | Head |
|---|---|---|---|---|---|---|---|
| *Goal for lag* | 0.5 | 0.5 | 5 | 3 | 3 | 0.5 | 5 |
| Kill | 0.24 / 0.12 | 0.26 / 0.12 | 1.61 / 0.11 | (0.17 / 0.08) | 0.38 / 0.12 | 0.48 / 0.40 | 0.49 / 0.40 |
| Pause | 0.29 / 0.12 | | 1.75 / 0.11 | 1.62 / 0.13 | 0.31 / 0.13 | **3.01** / 2.91 | 2.38 / 2.30 |
| Power loss | 0.25 / 0.11 | 0.23 / 0.12 | 2.40 / 0.10 | 1.58 / 0.16 | 0.41 / 0.15 | (0.24 / 0.12) | 2.29 / 2.18 |
| Partition | 0.28 / 0.14 | 0.31 / 0.16 | 1.89 / 0.18 | 1.57 / 0.13 | 0.40 / 0.14 | (0.29 / 0.12) | 2.33 / 2.26 |
| One-way partition | 0.22 / 0.11 | | 1.56 / 0.12 | 1.32 / 0.14 | | **1.02** / 0.90 | 2.41 / 2.27 |
| Empty disk | 0.23 / 0.12 | 0.26 / 0.12 | 1.50 / 0.13 | 1.47 / 0.48 | | **0.72** / 0.32 | 0.64 / 0.48 |
| Old disk | 0.26 / 0.15 | | | | | | |
| Full disk | 0.38 / 0.13 | | | | | (0.38 / 0.13) | |
| Slow disk | **6.17** / 0.26 | | | | | | |

In brackets, the machine was a spare or a copy that nobody read. Whether a ZooKeeper server was the leader was not recorded. A
fault lasts 2 to 7 s, and the next comes about 10 s after it. A one-way partition loses what the machine sends. Of a silent head's
figures, 2 s is the client's own timeout. A slow disk does 20 operations and 2 MB a second. The bookie's slow disk began 8 s after
one capture machine had been cut off, so its figure may be due to that backlog; but an earlier run also missed the goal of 0.5 s, with 12.5 s.

### Several at once

The column *PostgreSQL* is a similar cluster that follows PostgreSQL, with one capture and a spare. Its load is about 1,650
transactions a second, with a schema change every 1.7 s and about 400,000 rows in one transaction every 37 s. Its median lag was
0.4 s, and up to about 3 s under faults that cost the generator's cluster nothing.

| Fault | Generator | PostgreSQL |
|---|---|---|
| A transaction of 5 million rows, with both captures of a capture partition killed in it; then all apply nodes, the gate and both copies of a shard while it is applied | 25.2 / 2.6 | 54.8 / 4.4 |
| A lock of 30 s on one table, on both copies of a shard | 30.3 / 0.3 | 30.5 / 0.4 |
| `pause` for 30 s | 31.5 / 0.2 | 32.7 / 0.3 |
| Every capture killed, for 14 s | 18.9 / 0.2 | 18.1 / 0.3 |
| Both captures of a capture partition cut off for 10 s; from PostgreSQL, the second site | 13.7 / 0.2 | 2.5 / 0.3 |
| A gate, a head and a copy cut from the other nodes but not from clients, for 10 s; the worse of two | 4.2 / 1.6 | 3.7 / 1.1 |
| Four machines of different roles receive no packets, for 7 s; also the worse of two | 3.1 / 1.9 | 5.3 / 2.1 |
| Eight clocks an hour ahead and seven an hour behind, then the other way | 0.3 / 0.1 | 1.9 / 0.3 |
| The disks of a ZooKeeper server, a capture, the gate, an apply node and the head full | 0.4 / 0.2 | 2.5 / 0.4 |
| All three queue disks full, for 8 s | 12.4 / 0.1 | 10.1 / 0.4 |
| The disks of all copies and heads slow, for 7 s | 7.3 / 5.8 | 3.2 / 0.4 |
| Power loss of the three bookies, for 3 s | 10.1 / 0.1 | 7.6 / 0.3 |
| Power loss of the source, for 3 s | | 2.2 / 0.3 |
| Power loss of everything but the generator, for 6 to 10 s | 28.1 / 19.5 | 20.9 / 17.8 |

### Where it is slow

- **From PostgreSQL, a lost capture cost up to 8.3 s,** against a goal of 5; three takeovers took over 7 s, and a gate lost just after one of them gave 8.5 s. [The cause](failover-times.md#capture-from-postgresql) was found later.
- A read that is under way on a copy that falls silent hangs for about 1 s, and for 3 s if the copy is frozen.
- A single-server replica in in-step mode, with a skew of 256 kB and 16 MB of queue, fell 139 s behind after the 5 million rows,
  two crashes in them, and their deletion. It was back under 10 s about four minutes later, and at 49 s within another minute,
  under further faults. Its median lag over the run was 14.6 s. After a crash of that server, readers waited from 3 to 22 s.

## On one machine

`./tidemark scenario failover` runs each cell below as the variant `ROLE-FAULT`. It runs the bank workload, injects the fault into
the machine that is active in that role, waits until the others have advanced the consistent LSN, and brings the machine back.
Every read is checked against the source, and against all earlier reads on any head. One extra reader stays on the old head
throughout. After a lost disk, the machine's peer is killed and every row is compared, so the machine that returned has to have
the right data.

**Measured on one machine, not on a cluster:** 4 cores of a busy machine (load average 80 to 130), the small size (500
transactions a second, 6 channels, 2 shards of 2 copies, 2 heads), the generator, seed 1, one run each, on several commits made
during the development of [the present failover](failover.md). No promise was broken. A cell is the worst lag / the
longest time without an answer, in seconds, over the fault and the return. A bold figure misses its goal; the goal for time
without an answer is 5 s. A dot marks a variant that is run, but has no figure here.

| Fault | `queue` | `capture` | `gate` | `apply` | `copy` | `head` | `site` |
|---|---|---|---|---|---|---|---|
| *Goal for lag* | 0.5 | 5 | 3 | 3 | 0.5 | 5 | 0.5 |
| `kill` | **0.6** / 0.4 | 1.6 / 0.1 | 2.7 / 0.2 | 1.0 / 0.1 | **0.7** / 1.2 | 1.4 / 1.3 | · |
| `pause` | 0.2 / 0.1 | 1.6 / 0.1 | 2.2 / 0.1 | 0.6 / 0.1 | **1.9** / 0.8 | 2.3 / 2.2 | · |
| `cut` | 0.4 / 0.3 | 1.6 / 0.1 | 1.5 / 0.2 | 0.4 / 0.1 | **1.6** / 0.5 | | · |
| `one-way` | · | 1.3 / 0.1 | 1.7 / 0.1 | 0.4 / 0.1 | **0.54** / 0.6 | · | |
| `half-cut` | | | | | 0.4 / 0.1 | 2.8 / 1.2 | |
| `head-cut` | | | | | **1.5** / 0.6 | | |
| `slow-disk` | · | | | | 0.4 / 0.1 | 0.9 / 0.1 | |
| `full-disk` | | | | | 0.4 / 0.5 | 0.5 / 0.5 | |
| `old-disk` | · | | | | · | 0.7 / 0.5 | |
| `empty-disk` | · | | | | · | 0.5 / 0.5 | |
| `given-up` | | | | | · | | |
| `rolling` | · | 2.5 / 0.1 | **3.1** / 0.1 | 0.6 / 0.1 | · | 0.5 / 0.6 | |

- A gate or capture leader is replaced when it has been silent for 1 s, both in ZooKeeper and to its spare. A leader that loses
  only its connection to ZooKeeper stays the leader.
- A read that is under way when a copy freezes hangs, and a network partition simulated by a proxy looks the same. The checker
  gives up on it after 1 s, and that accounts for most of the time in those cells.
- Here two apply nodes feed different copies, so losing one only moves readers to the other copy. With one copy, readers wait
  1.5 s for another apply node to take over.
- `site` loses the second site, and shows the first site's figures.
- A bookie serves once its port is open, so a rolling restart may then stop the next ([measured](lost-queue-node.md)).
  Before replacing another bookie's disk, wait for `queue: this node has caught up` in the restarted one's log.
