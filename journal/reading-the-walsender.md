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

## The choice
A 128 kB buffer, which leaves room for two full segments, and a pause of 60 ms, but only while the walsender is more than 100 ms
behind by its own clock. A reader that has caught up never pauses. The price is paid between about 70,000 rows a second, where an
eager reader falls behind, and the ceiling: there lag should swing around 100 ms, where the small window added 2.

With it, `./tidemark bench --source postgres --phases drain --backlog 400000` gave 26,054, 28,069 and 27,322 transactions a second,
1.45, 1.42 and 1.47 times one native subscription, start included. Lag under this pacing has not been measured.

It applies only to a source on the same machine; what helps over a network has not been measured. What is left of the walsender's time
is still half system calls, one of them a `recv` for each record of the log.
