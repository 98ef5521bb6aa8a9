# A local walsender is read through a small window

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
| **8 kB window, every 4 ms** | **178** |
| 8 kB window, every 10 ms | 174-183 |
| 128 kB window, every 100 ms | 199 |

We had guessed that the cost was waking the reader, and that reading less often would do. It is the packets: they stop only while
the window is *shut*, so what counts is the share of each pause that is left once the window has filled. A small window fills in
under a millisecond, which gets nearly all the gain for 2 ms of lag on average.

## The choice
An 8 kB window, and a pause of 4 ms whenever more than 16 kB came in the last 4. A light stream is read at once. It applies only to a
source on the same machine: over a network such a window would cap the rate at 8 kB for each round trip. What helps there has not
been measured. What is left of the walsender's time is still half system calls, one of them a `recv` for each record of the log.
