# A log that is computed, not stored

## The problem
No PostgreSQL server available to us commits five times the bank's load, so the lab needs a synthetic source, which we call the generator. It has to replay from any
unconfirmed LSN after `kill -9`, use no more resources when its consumer stalls, and state the exact data at any LSN, all without taking
the machine's resources from the system being measured. On the wire a row of the bank is 149 bytes, so five minutes at 600,000 rows a second are 27 GB.

## Options
| | For | Against |
|---|---|---|
| Write the WAL to files | Any workload | 90 MB/s on the disk whose fsync is being measured, and a stall fills it |
| Compute it from the seed and the current data | Any key can be deleted | A checkpoint is the whole data set, and every reconnect needs one |
| **Compute it from the seed alone** | A checkpoint is a few numbers | The workload must be able to tell which keys exist without looking |

Only the third was built; the first two were ruled out by arithmetic, not by trial.

## The choice
A row's values are a hash of its key and a *stamp* that identifies the write, so an update need not know the old row. Preloaded keys
are never deleted, and deletes take the oldest inserted key, so two counters for each table say which keys exist. A large batch transaction owns a range of keys, and
its n-th change is computed from n, so it can be sent again from its beginning. The generated WAL has a clock of its own, which runs only
while the load is on; the few times of starting and stopping are the only history on disk.

The lab computes the same WAL for itself. So it knows every commit's scheduled time without being told, even while the generator
is dead, and it can aim reads at the transactions just *above* the replica's LSN, which some channels have applied and others not.

The checker's model of the data keeps a stamp for each key, and only moves forward. Rather than keep old versions, the checker buffers the results of short reads for
a second and checks them in LSN order; scans, which return late, use a second model. Each table's count and checksum are kept up to
date change by change. Pages of rows that were inserted and never touched take no memory.

## Measured
Workload `bank`, JDK 25, on a 32-core machine that had other work on its other cores. Each figure is for one thread.

| | |
|---|---|
| Streaming a backlog of 48 million rows over loopback, three runs | 2.4, 2.5 and 2.7 million rows/s |
| Resident memory (`-Xmx128m`) before and after 30 s of load with a client that reads nothing | 174 MB and 174 MB |
| Seeking: drawing rows without their values | 22-35 million rows/s |
| Playing 180 million changes into a model, skewed and uniform | 7.6-13 million rows/s |
| Heap with that model, of 106 million rows | 10-18 MB |
| The model's side of the final comparison (MD5 of every column) | 2.0-2.9 million rows/s |

So at 600,000 rows a second the generator needs a quarter of a core, and the two models and the look-ahead together under a fifth.

## What it costs
- Account balances do not add up, and deletes never pick a key at random. The bank workload on a real PostgreSQL covers the first.
- A sync at a late LSN, and a checker that joins late, first have to replay the WAL from its start.
- Changes of an open batch that are sent again carry an LSN from the past, but not the one they first had.

## What went wrong
- The first keepalive repeated the LSN that the client had asked for. When that lay inside a commit record, the commit that followed
  began below it. Keepalives now name only the ends of records.
- Buffered reads were ordered by LSN alone. On a stalled replica, a recent read could stay at the head of the queue, and a
  verdict took 6 s instead of 1.

## What it found
Its first run of `batch-trials` against Tidemark never caught up. A savepoint's rolled-back chunks filled a worker's whole batch, which
then moved no position, was not committed, and was built again without end. `ReplicatedTest` keeps the case.
