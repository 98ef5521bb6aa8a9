# A backlog is decoded in SQL, by several sessions

## The problem
Draining a PostgreSQL backlog was 1.3 to 1.7 times as fast as one subscription, and nothing of ours was busy. One walsender, even
[read in the best way](reading-the-walsender.md), makes a `send` for each message and a `recv` for each record of the log.

## Options
1.9 million of the bank's rows on PostgreSQL 18, decoded into nothing. Single runs on a busy machine, so only the ratios count.

| | k rows/s |
|---|---|
| A walsender, read at once | 64 |
| The same through a Unix socket | 133 |
| A walsender behind a shut window | 171 |
| `pg_logical_slot_peek_binary_changes` | 382 |
| The same, with binary values | 412 |
| The same as text, with a `COPY` around it | 364 |
| `pg_replication_slot_advance`, which decodes no rows | 2,050 |

- **Binary values** gain 8%, and would need a converter for every type ([values as text](values-as-text.md)).
- **Several slots with row filters** each decode all of the log, and repeat every `BEGIN` and `COMMIT`:
  [1.6 times the rate for 3.8 times the cores](experiments/peers/RESULTS.md).
- **One SQL call** is twice as fast as a walsender, but returns nothing until it is done, so decoding and applying take turns. Short calls
  do not help, since each begins at the slot's `restart_lsn`, which moves only every 15 s.
- **Several walsenders, each from another LSN,** would have to be spooled on our disk, and still pay for the socket. Not built.
- **Several SQL calls, each for a stretch of the log.** Chosen.

## The choice
Up to four sessions each take a temporary copy of the slot. Each skips to its stretch, which is cheap, decodes it, and waits with the result
until the reader gets there. The stretches double from 32 to 256 MB: the first is soon there, and the later ones are worth their run-up. The
walsender is started at the end of the last, and skips there meanwhile. Capture sees one stream, in the walsender's form (`ParallelCatchUp`).

It is meant for ordinary transactions. A streamed one would begin anew in each stretch, so at the first sign of it, and at any error, the
stream ends and a walsender takes over. The next try is put off by twice as much log each time. A walsender that falls behind later is
given up in the same way, but not while capture is throttled, and not in the middle of a transaction.

SQL does not honour `synchronized_standby_slots`, so the plan does. The price is on the source: 2 to 2.5 cores and not 1, for well under half as long.
The slot's `restart_lsn` stands nearly still until the end, so the source keeps the whole backlog that long. The figures are in [performance](../docs/performance.md).

## A takeover in a large transaction
An outside check killed capture while 5 million rows were being streamed. The decoders took 23 s to find that they could not help, since a call
returns nothing until it is done. Nothing on the source tells beforehand: by its bytes and its transaction ids, such a backlog can look like the bank's.
But the last capture knew, so it now says so in its note in ZooKeeper, and the next goes straight to a walsender. A large transaction that begins
while no capture runs still costs that one try.
