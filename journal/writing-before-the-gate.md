# Writing while the queues flush, and publishing in one commit

## The problem
A commit passed four waits in a row after its frames were cut: the queue's flush, the writing of its rows, and two synchronous commits on the replica.
The second of those came with [waiting for closed tables](waiting-by-default.md) by default.

## Writing before the gate
Capture pushes a frame as it sends it to the queue. A connection writes it at once in an open transaction, and commits when the gate has passed it (`TentativeBatch`).

A replaced capture can push a frame that never becomes durable, while its successor writes another at the same index. So the worker must know that *this* frame is in the queue.

| How | Verdict |
|---|---|
| Capture sends a second message when the frame is durable | One more message and two more wake-ups for each flush |
| Compare the ledger | It changes every minute on each channel, which would roll back healthy batches |
| **The gate names the attempt that reported the queue's end** | Chosen. An attempt that reports n frames has all of its own below n in the queue |

- **Only plain inserts, updates and deletes** of transactions that came in one piece are written so. Anything else waits for other channels, or has effects that a rollback does not take back.
  One such frame makes its whole turn wait for the gate.
- **After 150 ms the batch is rolled back,** as in a pause or beside a stalled queue. Its channels then wait until the gate has passed those frames. Rows in it that were already under the gate are that much late, once.
- **In-step mode's bound is never passed,** also not tentatively.
- **A failure is not analysed.** The channels try again under the gate, and only then may a table be closed.

Frames now arrive a flush before their watermark. So the wait of 3 ms for a late push has gone, and so has the race between a push and a read.

The simulation found one fault. A frame of a replaced attempt can begin exactly where the queue ends, if both attempts wrote the same heartbeat. It could not have committed, but the worker reported a broken chain.

## Publishing in one commit
The gate decides what a waiting site may show, from the catalogs and quarantined tables that the server has reported. It now decides beforehand, and `publish.sql` shows the LSN if neither has changed.
Otherwise `reveal.sql` follows as before. The gain is one synchronous commit, about 2 ms here; it was not measured by itself.

An LSN whose answer is lost counts as shown. If the server restarts amid the very commit that first passes a table which it has quarantined, it may so stay closed until that table is open again.

## The budget
`bank` from the generator at 120,000 rows a second under `run`, one run of 10 s each, on 32 cores **at a load average of 50**. The figures are the median and p99 age in ms of the newest commit that has passed
a stage ([the patch](experiments/hot-path/stages.patch), for `648058cc`).

| Stage | Under the gate only | Before the gate | The floor of that step |
|---|---|---|---|
| Cut | 0.6 / 4.6 | 0.5 / 1.6 | |
| Sent to the queues | 1.0 / 6.0 | 0.8 / 2.6 | 0.1 for 41 frames |
| Turn begun | | 1.5 / 6.1 | 0.1 for one hop |
| Durable | 4.4 / 19.7 | 2.8 / 9.5 | 0.7 after sending, for one `fdatasync` |
| Gate passed | 5.3 / 19.8 | 3.4 / 10.6 | 0.2 for two hops |
| Written | | 3.9 / 9.0 | 1.4 after its beginning, for 140 rows |
| Committed on all channels | 9.7 / 25.0 | 4.6 / 12.2 | 0.1 |
| Published | 13.1 / 30.9 | 6.7 / 15.8 | 0.9 for one hop and one `fdatasync` |
| **Lag of all commits** | **15.1 / 36.9** | **10.4 / 28.0** | Half the flush interval of 4.9, and the probe's 1 ms |

The left run had the slower disk. From the gate to the last commit, 4.4 ms became 1.2. The replica took 3.0 cores, of which the checker's reads are about 0.7.

From PostgreSQL with the physical decoder, on four processes, the lag was 16.9 / 46. There the newest commit is already 3.6 ms old at the cut. Two shards behind a head had 19.4 / 38 from the generator.

## What was left alone
| Idea | Measured |
|---|---|
| Encode a frame once | `Frame.encode` is 1% of the samples of a node that captures a backlog |
| No sockets between the roles of `run` | The three hops to the workers take 1.3 ms together, and the two through the gate now run beside the writing |
| Fill the bookie's journal with zeros beforehand | An `fdatasync` of 64 kB takes 0.53 ms and not 0.71 |

Capture's lock took a tenth of the reading thread, and growing the frames' buffers 8%. Rows now wait for the next other event, or 16 kB, so the lock is taken once for a transaction.
A buffer starts at the size of the last frame. Neither gain was measured.
