# A local walsender is read through a bounded window

## The problem
The first version drained a PostgreSQL backlog at 74,000 rows a second, and lost to one native subscription (94,000). Nothing of
ours was busy; the walsender was. `perf` showed 63% of its time in `send`, a packet for each message.

## Options
One walsender of PostgreSQL 15 read into nothing, on a busy machine; single runs of a few seconds.

| Reader | k rows/s |
|---|---|
| Reads at once | 71-72 |
| Sleeps 0.5 ms between reads (our first guess) | 66 |
| The same, with binary values | 101 |
| Sleeps 5 ms | 119 |
| 32 kB window, emptied every 3 ms | 90 |
| 8 kB window, every 1 ms | 88 |
| 8 kB window, every 4 ms (chosen first) | 178 |
| 8 kB window, every 10 ms | 174-183 |
| 64 kB window, every 20 ms | 183 |
| 128 kB window, every 100 ms | 199 |

We had guessed that the cost was waking the reader, and that reading less often would do. It is the packets: they stop only while
the window is *shut*, so what counts is the share of each pause that is left once the window has filled. A small window fills in
under a millisecond, which gets nearly all the gain for 2 ms of lag on average.

## The first choice, and why it was wrong
An 8 kB window, with a pause of 4 ms whenever the stream was busy. [The baseline](baseline.md) has it, in `c4e923e`. It passed every
test, and then a connection that had been held up by a full disk came back at 30 kB a second. `ss` showed why: the sender's segment
size had grown to 7,605 bytes, half the largest window that it had seen, while the window had settled at 6,084. TCP does not send into
less than a segment until its probe timer fires, five times a second. Java can pin neither number.

## The second, and why it was not enough
A 128 kB buffer, which leaves room for two full segments, and a pause of 60 ms, but only while the walsender was more than 100 ms
behind. It drained at 1.4 times one subscription. But the bank's 120,000 rows a second are more than an eager reader gets, so at that load
it would be pausing most of the time.

## The choice
Do not empty the window at all. Each message says when it was sent, and on one machine that clock is ours. The reader stops when it comes
within 7 ms of the sender, so the sender always has a queue, and the window stays shut. Below 4 MB a second it reads at once.

| Window, and how far behind | k rows/s | Share of the walsender's time in the kernel |
|---|---|---|
| 8 kB, read at once | 66 | 78% |
| 4 kB, 2 ms | 126 | 59% |
| 8 kB, 3 ms | 189 | 45% |
| 16 kB, 3 ms | 184 | 37% |
| 16 kB, 5 ms | 213 | 46% |
| 32 kB, 10 ms | 168 | 38% |
| 128 kB, 25 ms | 149 | 45% |

Single runs of 2.5 s on a busy machine: from 8 kB on, the differences are noise. Under live load the log comes in bursts, and a longer
distance leaves fewer packets. At the bank's load, one run each, p99 lag was 1,183 ms with the first choice (and a costlier load), 83 ms with
16 kB and 4 ms, and 53 ms with 32 kB and 8 ms.

A small window can still stick as described above, and did: with bursts of 1.9 kB rows, the segment size came to 13,699 bytes and the window to 13,692,
and each burst took 10 s. The first detector missed that, because only the first of a probe's reads waits. Now five probes in a row end the connection, and the
process goes on with the 128 kB buffer and 25 ms. That has been seen to work once, and has no test.

We took 16 kB and 7 ms. In three runs at the bank's load that gave a p99 of 56, 126 and 220 ms, against 93, 164 and 358 for the baseline, which has the first choice.
So the goal of 50 ms is missed, and the gain is not proved.

**What is left** is PostgreSQL's: 5 to 7 µs for each row, about 40% of it in a `send` for each message and a `recv` for each record of the log. At the
bank's load the walsender is therefore nearly always busy, and whatever slows it for a moment shows in the lag. Two walsenders that share out
the tables would each still decode every record, and would need a second publication kept in step; that was not built.
A backlog is [read in another way](catching-up.md).

All this applies only to a source on the same machine; what helps over a network has not been measured.
