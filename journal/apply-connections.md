# Workers share connections, in groups that follow the load

## The problem
A commit costs the replica about 100 µs. Forty connections committing every few milliseconds spend more on that than on rows, and a
thousand channels cannot have a connection each. But a channel that waits for a lock must not hold up those it shares one with.

## Options
- **A connection for each channel:** twice the CPU in the [layout trial](experiments/layout/RESULTS.md), and beyond `max_connections`.
- **Fixed groups:** one lock stalls a whole group, and a batch on 12 neighbouring channels would get three connections.
- **A pool, with groups formed for each transaction.** Chosen.

A free apply connection takes on channels until it has about 12 kB of frames; a channel with more than that gets a connection to itself. A group's transaction stops waiting for a lock after
250 ms. Its channels then retry one by one, and only a channel that fails again waits for long. At most half of the connections may be used for such waits.

## Measured
The bank's load from the generator, on 32 cores; one run of 15 s each, so differences under 10% mean nothing.

| | p50 / p99, ms | Cores: replica | Queue, capture, gate and apply |
|---|---|---|---|
| 16 connections, groups of 12 kB, a flush every 3 ms, one process | 18 / 33 | 3.4 | 2.6 |
| 16 connections, 12 kB, every 8 ms, four processes | 18 / 33 | 2.8 | 1.6 |
| 32 connections, 3 kB, every 3 ms, four processes | 17 / 31 | 5.1 | 3.9 |

We expected smaller groups and more frequent flushes of frames to reduce the lag. They only cost CPU, so most of the 18 ms arises elsewhere; at 1,000
transactions a second the lag is 8 ms. It was [profiled later](hot-path.md), and the size of a group is now chosen differently.
