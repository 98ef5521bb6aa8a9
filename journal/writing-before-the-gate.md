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
Otherwise `reveal.sql` follows as before. The gain is one synchronous commit, 2 to 3 ms here; it was not measured by itself.

An LSN whose answer is lost counts as shown. If the server restarts amid the very commit that first passes a table which it has quarantined, it may so stay closed until that table is open again.

## The budget
`bank` at 120,000 rows a second on 32 idle cores, one run of 15 s each, at `648058cc`. The figures are the median and p99 age in ms of the newest commit that has passed
a stage ([the patch](experiments/hot-path/stages.patch)). The floors are estimates, with an `fdatasync` of 0.7 ms that was timed on another machine.

| Stage | Generator and `run`: under the gate only | Before the gate | PostgreSQL, physical decoder, four processes | The floor of that step |
|---|---|---|---|---|
| Cut | 0.6 / 4.5 | 0.6 / 2.7 | 1.0 / 7.2 | |
| Sent to the queues | 0.8 / 4.8 | 0.8 / 3.7 | 1.3 / 7.5 | 0.1 for 41 frames |
| Turn begun | | 1.9 / 6.8 | 2.6 / 9.2 | 0.1 for one hop |
| Durable | 3.6 / 14.0 | 4.2 / 13.5 | 5.1 / 14.4 | 0.7 after sending, for one `fdatasync` |
| Gate passed | 4.1 / 14.3 | 4.8 / 14.3 | 6.0 / 16.7 | 0.2 for two hops |
| Written | | 5.0 / 11.0 | 5.9 / 13.2 | 1.4 after its beginning, for 140 rows |
| Committed on all channels | 8.7 / 20.4 | 6.4 / 15.2 | 8.0 / 19.3 | 0.1 |
| Published | 11.3 / 26.4 | 9.0 / 22.0 | 10.6 / 26.3 | 0.9 for one hop and one `fdatasync` |
| **Lag of all commits** | **15.1 / 29.4** | **12.6 / 25.8** | **16.5 / 35.2** | Half the flush interval of 4.9, and the probe's 1 ms |
| The replica's cores, with the checker's 0.7 or so | 3.45 | 3.55 | 3.91 | |

The two steps with an `fdatasync` take 6 ms, and are furthest from their floors. On `core` from PostgreSQL the lag was 38 / 897: batches were written at a median age of 10 ms,
but the last group had committed only at 21. That run includes schema changes. Two shards behind a head had 19.4 / 38 on `bank` from the generator, on a busy machine.

## Wrong guesses
- **A batch first took all frames that had been pushed.** When a flush takes longer than the interval, its first commits then waited for its last frame. Its channels also did not report
  that they had nothing before their frames. On starved cores the gate passed at 50 ms, and the last commit came at 113. A batch now ends with the first flush that the gate has not passed, and its channels
  follow the gate meanwhile. That came after the budget above, and its gain was not measured.
- **A flush every 3 ms in place of 5** gave 8.4 / 14.6 against 12.1 / 24.9 on a shared machine, whose disk was quicker in that run. On the idle one it gave 12.9 / 32.3 against 12.6 / 25.8, on 0.4 more cores.
  From PostgreSQL, with turns of half the size too, it gave 14.3 / 30.7 against 16.5 / 35.2, on 0.7 more. The interval stays.

## What was left alone
| Idea | Measured |
|---|---|
| Encode a frame once | `Frame.encode` is 1% of the samples of a node that captures a backlog |
| No sockets between the roles of `run` | The three hops to the workers take 1.7 ms together, and the two through the gate now run beside the writing |
| Fill the bookie's journal with zeros beforehand | An `fdatasync` of 64 kB takes 0.53 ms and not 0.71 |

Capture's lock took a tenth of the reading thread, and growing the frames' buffers 8%. Rows now wait for the next other event, or 16 kB, so the lock is taken once for a transaction.
A buffer starts at the size of the last frame. Neither gain was measured.
