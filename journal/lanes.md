# Workers share connections, in groups that follow the load

## The problem
A commit costs the replica about 100 µs. Forty connections committing every few milliseconds spend more on that than on rows, and a
thousand channels cannot have a connection each. But a channel that waits for a lock must not hold up those it shares one with.

## Options
- **A connection for each channel:** twice the CPU in the [layout trial](experiments/layout/RESULTS.md), and beyond `max_connections`.
- **Fixed groups:** one lock stalls a whole group, and a batch on 12 neighbouring channels would get three connections.
- **A pool, with groups formed for each transaction.** Chosen.

A free lane gathers channels until it has about 12 kB of frames; a channel with more goes alone. A group gives up on a lock after
250 ms. Its channels then try one by one, and only the one that fails again waits long, on at most half of the lanes.

## Measured
The bank's load from the generator, on 32 cores; one run of 15 s each, so differences under 10% mean nothing.

| | p50 / p99, ms | Cores: replica | Queue, capture, gate and apply |
|---|---|---|---|
| 16 lanes, groups of 12 kB, tick 3 ms, one process | 18 / 33 | 3.4 | 2.6 |
| 16 lanes, 12 kB, tick 8 ms, four processes | 18 / 33 | 2.8 | 1.6 |
| 32 lanes, 3 kB, tick 3 ms, four processes | 17 / 31 | 5.1 | 3.9 |

We expected smaller groups and a shorter tick to cut the lag. They only cost CPU, so most of the 18 ms is elsewhere; at 1,000
transactions a second it is 8 ms. It was [profiled later](hot-path.md), and turns are now sized otherwise.
