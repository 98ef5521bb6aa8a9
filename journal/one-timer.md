# One timer for the second reading and the flush

## The problem
A site of real tables has 10 ms from a commit to its reader, of which capture and the queues should take about 4. At 1,000 commits a second on loopback, a commit's median age was 0.6 ms when it was decoded,
3.1 after [the second reading](bugs/a-revert-spliced-the-physical-stream.md), 4.5 at its flush, and 6.8 when its frames were durable.

The second reading paused for 3 ms after each round, which `Object.wait` rounded up to whole milliseconds. The flushes had a timer of their own: 4.9 ms for 40 busy channels, and 10 while the last one was unacknowledged.
So a commit waited for half of each. And a round's first commit could start the flush, which left the rest of that round to wait for a whole gap.

## The limit
Decoding, half an interval, one round trip to the source, one to the bookies, and one `fdatasync`: 0.6 + 1.5 + 0.2 + 0.2 + 0.3, or about 2.8 ms at an interval of 3 ms.

## Options for the second reading
| | |
|---|---|
| No pause | 2.0 ms less in a prototype. But PostgreSQL's walsender leaks a descriptor at each reading, so the bank's load would mean several new connections a second |
| Queue first, and let the gate wait for the second reading | 2.2 ms less in a prototype that left the gate out. Frames of a spliced history would be durable, and a new capture would have to tell them from the others |
| Only ask for an answer, and read nothing again | Proves nothing if the question arrives after the revert |
| **Read again once for each flush, and flush when that round ends** | Chosen. The proof is unchanged, and the source gets as many readings as before |

## What was built
- The second reading takes its interval from capture (`Source.Pace`). The reading thread flushes when it has passed on a round and is about to wait, which also saves waking another thread. The timer remains for commits that waited for a look, and lets a round that has just begun end first.
- The gap for 41 frames is the tick of 3 ms, where it was 4.9. Two flushes may be on their way before the gap grows, since an acknowledgement takes about as long as the interval.
- Another thread opens the second reading's next connection. Commits had waited for that login every 500 readings.

## Measurements
`./tidemark bench --source postgres --workload core --size 0.1 --phases lag --warm-up 13 --seconds 15 --peers none --where`, PostgreSQL 18, 32 cores, in turns. The three changes were timed only together, and with the larger flushes of a backlog, which do not act at this rate.

| A commit's age when the gate heard of it, ms | Before | After |
|---|---|---|
| Captured, p50 | 14.2, 18.8, 10.4 | 11.7, 12.9, 9.8 |
| Queued, p50 | 30.3, 43.1, 23.7 | 26.0, 30.7, 23.0 |
| Queued, p99 | 136, 104, 62 | 104, 80, 60 |
| Cores of capture; of the queue node | 1.0, 0.9, 1.2; 0.3, 0.3, 0.4 | 1.1, 1.1, 1.3; 0.3, 0.4, 0.4 |

**These runs show no more than that it is not slower.** The host withheld one to six cores throughout, and the source fell 0.6 to 20 s behind its own schedule in all six. The ages include the source's own wait for its disk, which the bookie shared.

## Not done: one entry for each flush
A flush of 40 busy channels is still 41 entries. In a prototype, one entry for all was durable 2.1 ms sooner, but it was never read back. To count for a watermark, it has to be a log that a new capture replays into the channels' own queues,
that workers can read when they miss a push, and that is trimmed by all of them. And a channel whose queue has stalled would then have to hold its watermark back by rule, where today it does by nature.

A site of real tables gains nothing from many channels, since its server deals the rows out itself. So the cheaper way to few entries is a plan with few channels, which should be measured first.
