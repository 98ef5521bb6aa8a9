# Rows pass between capture's threads in flat batches

## The problem
With real tables the replica takes 1.2 million rows of `core` a second, and capture becomes the limit. The goal was 1.5 million from the WAL into the queues on six cores, which is 4 µs a row for everything.
The figure of 370,000 that we began with came from whole drains. By itself, with no replica, capture did 440,000 to 1,060,000, by the setting and the host.

A profile showed two printing threads that were full, and no other thread near its limit. About a fifth of the printers' samples, and over a third of the ordering thread's, fell on the first touch of an object that another thread had made:
`StreamSplice.turnTo`, which compares two integers, had 18%. A row was four objects on its way to the printers, and a transaction nine on its way from them. Its text was copied five times before it reached a frame's buffer.

## The roofline
`core` has 300 bytes of WAL for each row, and about 200 in the queues. The limits are estimates from the earlier prototype on the bank's narrower rows.

| Stage, ns a row | Must it be serial? | Limit | Before | After |
|---|---|--:|--:|--:|
| Receiving, checking and sorting records into transactions | Partly | 300 | 720 | 510 |
| Printing and routing | No | 700 | 1,920 | 1,110 |
| Ordering commits into frames | Yes | 200 | 690 | 370 |
| Sending, TLS, the bookie and its disk | No | 600 | | |
| The C2 compiler, in the second half of ten million rows | No | 0 | 920 | 450 |
| The whole process | | 1,800 | 6,360 | 3,690 |

At the limit, six cores would do 3.3 million rows a second, and so would the reading thread. The measured columns are the third run below.

## Options
| | |
|---|---|
| Workers decode slices of raw WAL | Not built. They could take the checksums and headers, a third of the reading thread. But that thread then has to fetch their results from another core, and a row's layout and TOAST depend on earlier slices. It allows 1.9 million rows a second as it is |
| One event for many transactions, with whole parts encoded by the workers | Not built. Eight stages judge each commit, and each would need that logic a second time. The ordering thread allows 2.7 million without |
| **Flat batches on both ways, and each thread makes its own objects** | Built. The stages see the same events as before |

## What was built
1. **Flat batches.** `StoredEvents` and `SplitEvents` have ordinary rows and commits in one array each. A row is printed into a buffer that is used again, and hashed there, so live commits are no longer parsed again for their digest.
   The second copy of each row (`PackedRows`) is gone: the audit, and a run whose route has changed, print the stored rows again. After DDL only the runs of the changed table are split again, where all were. Printing threads start under load, up to four, so an idle replicator has two fewer.
2. **Printing without loops or objects.** Digits, hexadecimal and the search for special bytes work on eight bytes at a time. The row's reader is narrowed to each value, which had been an object. `IntMap` replaces the boxed maps of routes, transactions and descriptions, and a busy channel keeps its frame buffer.
3. **Larger flushes in a backlog:** up to 3 MB or 10 ms, where they were 1 MB or 5 ms.

## What each step gains
One recorded backlog of `core` at size 0.2: 9.6 million rows, with nine schema changes. `tidemark run` without its replica, so with the bookie and TLS in the same process, was pinned to six cores, with 40 channels, Java 25 and PostgreSQL 18. The method is that of
[`rate.py`](experiments/capture-rate/rate.py), with the bench's `core` for the backlog. The steps ran in turns, three times. **The host withheld about two, three and one of 32 cores in those rounds.**

| Million rows a second | First half | Second half | ns a row in that | Pauses, ms in all; the longest |
|---|---|---|---|---|
| Before | 0.44, 0.57, 0.52 | 0.67, 0.77, 0.75 | 6,920, 6,180, 6,360 | 1,126, 811, 1,068; 25 |
| 1 | 0.40, 0.61, 0.67 | 0.69, 1.05, 1.02 | 6,360, 4,550, 4,690 | 1,171, 898, 818; 23 |
| 1 and 2 | 0.48, 0.74, 0.88 | 0.94, 1.23, 1.21 | 5,200, 3,860, 4,030 | 1,195, 731, 772; 114 |
| **1 to 3**, and [one timer](one-timer.md) | 0.59, 0.76, 0.95 | **0.93, 1.24, 1.30** | 5,270, 3,840, 3,690 | 755, 793, 648; 60 |
| And `-XX:+UseTransparentHugePages` | 0.54, 0.83, 0.73 | 1.00, 1.22, 0.92 | 4,830, 3,910, 5,270 | 967, 655, 798; 62 |

Step 3 is within the noise in the second half, and huge pages again showed nothing, so they stay off.

Single pauses of 50 to 114 ms appear from step 2 on, in six runs of nine. One run on two crowded cores showed a likely cause. Capture outran its bookie, so its 64 MB of unacknowledged frames and their copies lived long enough to be promoted.
That gave four evacuation failures and one full collection, which left 151 MB of the 512. A smaller window should end it, but a stalled channel needs that room until it spills, so it was not changed.

## In the bench
`./tidemark bench --source postgres --workload core --size 0.1 --phases capture --backlog 2000000 --peers none`: four processes without TLS, not pinned, on 32 cores, old and new in turns. The clock includes the new JVM's compiling. No read was wrong, and all rows were equal at the end.

| Three runs | Before | After |
|---|---|---|
| Million rows a second | 0.76 †, 0.90, 1.06 | **1.26** †, 1.35, 1.34 |
| Cores of all nodes | 6.0, 6.5, 6.8 | 7.2, 7.2, 7.2 |
| Of those, capture | 4.6, 4.9, 5.0 | 5.6, 5.4, 5.6 |
| µs a row | 7.9, 7.2, 6.4 | 5.7, 5.3, 5.4 |
| Capture's pauses, ms in all | 860, 609, 616 | 431, 419, 461 |
| The longest | 20, 14, 21 | 15, 10, 13 |
| Capture's peak memory, MB | 716, 735, 766 | 801, 791, 782 |
| Seconds until the first row was queued | 4.5, 4.0, 3.5 | 3.7, 3.6, 3.7 |

† The host withheld a core. The last pair, in which it withheld none, gained 27%.

## What stands in the way
**The goal is missed in both settings:** 1.26 million on 7.2 cores from a cold start, and at best 1.30 million on six once warm.

| | Measurement |
|---|---|
| Only 4.8 of the six cores are busy, though no thread is full | Full, they would do 1.6 million. The collector's pauses explain little of that, since its threads work meanwhile. We suspect the look at the catalogs for each schema change, during which only 16 MB can be held, but did not trace it |
| A new JVM compiles for the whole backlog | 1,420 to 2,450 ns a row in the first half: seven to twelve seconds of a core |
| Printing | 1,110 ns a row, with a flat profile: no method has over 6% |
| The queues | Sending alone takes 280 ns and receiving 210. A row's bytes are copied five times between the frame's buffer and the socket |

## Wrong guesses
- That the serial stages were the limit. Neither was over 60% busy; two printers were too few, and too slow.
- That flat batches would halve the printers' time. They took a quarter off. The rest was the printers' own loops, and look-ups that missed the cache.
- That the cost of a row on a crowded machine was inflated twofold, so that 1.5 million there meant far more on a quiet one. The quiet machine was only a fifth cheaper.
- The first quiet measurement was lost, since its script relied on a PostgreSQL that the fresh machine did not have, and waited for it without an end.
