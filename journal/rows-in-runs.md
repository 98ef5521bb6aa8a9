# Rows reach capture's ordering thread in runs

## The problem
A drain of `bank` ran at 417,000 to 538,000 rows a second, where apply alone does 911,000. [One thread](physical-rows-into-frames.md) took each row through a dozen stages: the splice, the audit, the digest, the clock,
the held events, routing and encoding. The goal was 1.5 million rows a second into the queues on four cores, which is 2.7 µs a row for everything.

## The roofline
By the earlier prototype: 240 ns a row to receive and check the WAL, 570 to print, 120 to route, and 200 to order. Only the first and the last are serial, on two threads.
The queues add about 600 ns for `bank`. That leaves 1 µs a row, or 6 s of CPU in a backlog of 6 million rows, for the compilers, the collector and code that is not compiled yet.

## Options
| | |
|---|---|
| Trim each stage, and keep an event for each row | Not built. The ordering thread would still fetch five objects a row from another core's cache |
| One event for a run of rows, which keeps the rows' objects | Built first. The collector took 1,900 ns a row, on an overloaded machine: it copied every held object, and promoted many |
| **One event for a run, in three arrays** (`RowRun`, `WalEvent.Rows`) | Chosen. The printing threads also route and encode, and sort by channel. The collector took 130 to 190 ns, on quieter machines, so that is no clean comparison |
| One event for many whole transactions | Not built. Every stage would need its logic for commits a second time, in bulk. It is the next step, since what is left on the ordering thread is for each commit |

**The threads guess the router.** They use that of the last commit. If the run's transaction turns out to have another, or has dropped a row, capture unpacks the rows and splits them again, with the same `RowSplitter`.
`RowRunTest` shows that frames and digests come out byte for byte the same, and every other attempt in the simulation uses runs.

Three smaller changes came with it. None was timed by itself.
- No row is hashed if its commit follows at once and the source has noted that, as all through a backlog.
- A printed row is copied once, and not parsed again.
- Each 128 kB of a backlog had ended with a keepalive. One that the catalog watch caught alone cost two looks at the source, during which nothing went on. Now no keepalive calls for a look while commits flow, and a backlog has few.

## Measurements
[`rate.py`](experiments/capture-rate/rate.py) on a quiet machine with 32 cores, PostgreSQL 18, 40 channels, **one run each**. `tidemark run` has four cores for all its roles, the bookie and its TLS among them, and no replica.
The backlog is 6 million of the bank's rows in a cold JVM, and then one transaction of 4 million. The clock starts at the first watermark. CPU is in ns a row.

| | `bank`, M rows/s | Reading | Printing | Ordering, with the pacer | Batch, M rows/s | Reading | Printing | Ordering |
|---|---|---|---|---|---|---|---|---|
| Before | 0.62 | 440 | 510 | 640 + 290 | 1.41 | 290 | 290 | 470 |
| **Runs** | **0.72** | 430 | 710 | 530 + under 130 | **1.89** | 300 | 430 | 180 |
| And less inlining | 0.80 | 510 | 760 | 550 | 1.86 | 340 | 440 | 190 |
| And a flush every 16 ms or 4 MB | 0.84 | 540 | 830 | 530 | 1.76 | 410 | 550 | 210 |
| And a young generation of 200 MB | 0.91 | 560 | 740 | 500 | 2.07 | 340 | 440 | 170 |
| Runs, on all 32 cores | 1.20 | 610 | 970 | 580 | 2.15 | 390 | 570 | 180 |

**The goal is met for the batch, and missed for `bank`.** The C2 compiler took another 1,500 ns a row there, or nine seconds. (The script misses compiler threads that exit, unless `-XX:-UseDynamicNumberOfCompilerThreads` is set, so the other runs have no such figure.)
The last three trials are not kept. Less inlining [lost end to end](what-ddl-and-a-start-cost.md), the young generation takes the room that large rows need, and larger flushes gained too little.
They are in [`trials.patch`](experiments/capture-rate/trials.patch). `-XX:+UseTransparentHugePages` showed nothing in two noisy pairs of runs.

`core` at `--size 0.2` drained 2.4 million rows to the replica at 200,000 a second. Of those 12.1 s, 5.4 passed before the first visible commit, so it did 360,000 a second after that.

## The compiler
With `-XX:+LogCompilation`, C2's largest units in a backlog were TLS between `run` and its own bookie, and the ordering thread's whole way. Each had 4 to 16 kB of inlined bytecode, and most were compiled twice or more.
`jvm.options` now keeps the methods at which those ways branch from being inlined. Unlike less inlining everywhere, that leaves apply's code alone.

`rate.py` with 3 million of the bank's rows and a batch of 2 million, two runs each in turn, on four cores of a busy machine. So only the CPU counts:

| | C2, s | The process, s |
|---|--:|--:|
| As it was | 9.9, 9.6 | 26.4, 24.9 |
| TLS and Netty's pipeline and buffers are not inlined | 8.5, 8.2 | 25.4, 23.6 |
| **Nor are fourteen steps of capture's** | 6.9, 7.3 | 22.3, 22.4 |

**What is left.** In the second half of those runs everything but the compilers took 3.0 µs a row: 0.75 to print, 0.55 to order, 0.4 to read, and most of the rest in the queues. Four cores then allow 1.3 million rows a second even when warm.
The goal needs 2.7 µs, so it takes the event for many whole transactions above, and a warm JVM as well.

**`core`** got into the queues at 368,000 rows a second, with the nodes for capture and the queues on four cores of a quiet machine ([`traced.py`](experiments/capture-rate/traced.py), 1.2 million transactions, one run, with the replica draining meanwhile).
C2 took 1.6 of those cores, printing 0.8, reading 0.34 and ordering 0.28.

## From the source's flush to the frame
`traced.py` takes the time at which the walsender sent a commit for that of its flush. On `core` at the full load the median was 8.4 ms, in one quiet run of 6 s after only 6 s of warm-up.
At 600 transactions a second a commit was held for 7 µs, so the look at the catalogs is no part of that. It is the pacing: 41 frames are followed by a gap of 4.9 ms, or of up to 10 while they are not acknowledged.
**The goal of 1.5 ms is missed by choice.** It would take a flush every 2 ms, whatever the disk does, which is 20,000 appends a second instead of 8,000 at most.

## The start
In the run of `core` at `--size 0.2`, after the JVM's own start: 0.5 s to read the set-up, 0.85 to take the queues over, 0.5 to check the source, 0.3 until the physical decoder took over, and about 2 for the first look and the first batch. The goal was 2.5 s in all.
Nothing was changed. The steps follow each other, though the source's check and the first look need little of the queues.

## One journal sync for a flush
The first of a flush's 41 frames found the bookie's journal idle and started a sync. The others waited for that, and then for their own. The journal now waits 0.4 ms first (`JournalGroupWait`), which a lone commit pays too.
`bank` from the generator at `--size 0.1`, on the quiet machine, one run of 6 s each:

| ms | Commit to frame, p50 | Frame to watermark, p50 / p99 | Lag, p50 / p99 | The bookie's cores |
|---|---|---|---|---|
| Before | 3.4 | 4.1 / 12.7 | 16.8 / 34 | 0.7 |
| **With the wait** | 3.2 | 3.4 / 10.0 | 13.6 / 28 | 0.4 |
| And a flush every 3 ms, not 4.9 | 2.3 | 2.6 / 7.4 | 12.5 / 27 | 0.4 |

That is weak evidence: an earlier quiet run without the wait had 12.6 / 26. The shorter gap took 0.2 cores more, and is not kept, since it was not tried on `core`, where the replica is short of CPU.
The goal of 1.5 ms from commit to frame is missed. Half the gap between flushes is part of that age, so it would take a flush every 2 ms or less.

## A new capture amid a large transaction
A new stream is checked by reading its last commits again, and 16 MB of those events were kept. An open batch comes first and is larger, and so is a second of the bank's load. So the stream was thrown away, and another decoded the same WAL again.
Now what lies before the place where capture resumes goes on to the queues during the check (`Source.Overflow`). Its commits are repeats and become rollbacks, so nothing of it can take effect unless the check passes.
That is done only if the source has not restarted.

In one run on a disturbed machine, a spare took over 10 s into a batch of 5 million rows. It had queued the batch again and passed its check 4.7 s later. The bench ran out of time before it reported when the replica followed again, so the goal of 5 s is not shown, and probably missed.

**Resuming from what is queued was not built.** Each frame would have to list its open streams with a WAL position, since the channels' queues end at different places. A savepoint's rollback would need a position too, or it would undo later rows.
And uncommitted WAL has no note or digest, so a restored source could reuse the transaction's id. The WAL would have to be read in any case, and reading is already the slowest thread for a batch. What it would save is the workers' staging.

## Wrong guesses
- That the ordering thread's cost was for each row. For transactions of five rows, two thirds remained: it is for each commit, and mostly cache misses and code that is not compiled yet.
- That four cores would be enough once the work was spread. They are full, a third of them with compiling.
- That encoding a frame twice, for the queue and the push, mattered. It is about 1% of the samples; only a needless copy was removed.
