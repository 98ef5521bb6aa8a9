# The source's log is decoded once

## The problem
Forty channels suggest forty replication slots, each with a filter. The bank writes 120,000 rows a second, and we did
not know whether one walsender could deliver that at all.

## Options
[The trial](experiments/peers/RESULTS.md) drained a backlog of 4.8 million rows into nothing. These figures are for
PostgreSQL 19 on a shared machine, where repeats differed by up to 40%.

| Slots and client | k rows/s | Cores on the source |
|---|---|---|
| 1, `pg_recvlogical` | 125-165 | 1.0 |
| 2 by row filter, `pg_recvlogical` | 200 | 1.9 |
| 4 by row filter, `pg_recvlogical` | 258 | 3.8 |
| 1, bulk reads every 1 ms | 162-230 | 1.0 |
| **1, bulk reads every 20 ms through a small TCP window** | **308-344** | **1.0** |
| 1, through an SQL function, with no socket | 593 | one backend |

Each slot decodes the whole WAL and filters afterwards. So four slots gave 1.6 times the rows for 3.8 times the CPU,
all of it taken from the source, which Tidemark is meant not to slow down.

## The choice
Tidemark uses one slot and one reader, which splits transactions into parts and hands them to a sender for each channel. A single reader
also knows, for any range of the WAL, which channels had no changes in it. That is what lets a heartbeat advance an idle channel's watermark safely.

The single stream is not what limits native replication to 18,000-22,000 transactions a second: in those runs the apply
worker used a whole core and the walsender 0.3. It is apply that needs to run in parallel.

## Wrong guesses and limits
- Decoding looked like the walsender's limit, but most of its time goes into the socket, one `send` for each message. A
  client that reads *less* often lets the messages coalesce and doubles the rate. That costs up to 20 ms, so it suits a
  backlog and not a reader that has caught up. On loopback the sender also pays for the receiver's TCP work; the effect
  has not been measured over a real network.
- One walsender is a ceiling, at somewhat under three times the bank's load. Higher rates can be tried only with the
  lab's generator.
- The reader is shared, so one full queue throttles all channels, and a large transaction delays those behind it: the
  last of 5 million rows left the source 21-22 s after the commit, or 14-16 s with streaming.
