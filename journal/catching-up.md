# A backlog is decoded in SQL, by several sessions

## The problem
Tidemark drained a PostgreSQL backlog 1.3 to 1.7 times as fast as one subscription, and none of its own components was busy. One walsender, even
[read in the best way](reading-the-walsender.md), makes a `send` for each message and a `recv` for each WAL record.

## Options
1.9 million of the bank's rows on PostgreSQL 18, decoded into nothing. Single runs on a busy machine, so only the ratios count.

| | k rows/s |
|---|---|
| A walsender, read at once | 64 |
| The same through a Unix socket | 133 |
| A walsender, with the TCP window kept full | 171 |
| `pg_logical_slot_peek_binary_changes` | 382 |
| The same, with binary values | 412 |
| The same as text, with a `COPY` around it | 364 |
| `pg_replication_slot_advance`, which decodes no rows | 2,050 |

- **Binary values** gain 8%, and would need a converter for every type ([values as text](values-as-text.md)).
- **Several slots with row filters** each decode all of the WAL, and repeat every `BEGIN` and `COMMIT`:
  [1.6 times the rate for 3.8 times the cores](experiments/peers/RESULTS.md).
- **One SQL call** is twice as fast as a walsender, but returns nothing until it is done, so decoding and applying take turns. Short calls
  do not help, since each begins at the slot's `restart_lsn`, which moves only every 15 s.
- **Several walsenders, each from another LSN,** would have to be spooled on our disk, and still pay for the socket. Not built.
- **Several SQL calls, each for a range of the WAL.** Chosen.

## The choice
Up to four sessions each take a temporary copy of the slot. Each skips to its range, which is cheap, decodes it, and holds the result
until capture gets there. The ranges double from 32 to 256 MB, so that the first result comes soon and the later ones are large enough to justify the skipping. The
walsender is started at the end of the last range, and skips there meanwhile. Capture sees one stream, in the walsender's format (`ParallelCatchUp`).

This is meant for ordinary transactions. A large streamed one would be sent from its beginning in each range, so at the first sign of one, and at any error, the
SQL decoding ends and a walsender takes over. Each such failure doubles the amount of WAL that must pass before the next try. If a walsender falls behind later, capture
switches to SQL decoding again, but not while it is throttled, and not in the middle of a transaction.

The SQL functions do not honour `synchronized_standby_slots`, so Tidemark does when it chooses the ranges. The cost falls on the source: 2 to 2.5 cores instead of 1, for well under half as long.
The slot's `restart_lsn` hardly moves until the end, so the source retains the whole backlog until then. The figures are in [performance](../docs/performance.md).

## A takeover in a large transaction
A black-box fault test killed capture while 5 million rows were being streamed. The SQL sessions took 23 s to find that they could not help, since a call
returns nothing until it is done. Nothing on the source shows this beforehand: by its bytes and its transaction ids, such a backlog can look like the bank's.
But the previous capture knew, so it now records that in ZooKeeper, and the next one goes straight to a walsender. A large transaction that begins
while no capture is running still costs that one try.

## Details that the manual leaves out

### A backlog

One walsender is slow to work off a backlog. When more than 64 MB of WAL are waiting at the start, or more than 256 MB for five
seconds later on, up to four more sessions decode it in parallel. Each takes a core of the source, a temporary replication slot
(two are always left free) and a temporary file of roughly 100 MB, until the backlog is read. A transaction of more than 16 MB is
left to the walsender. When capture starts again behind such a transaction, the source decodes it twice:
once to show that it was not restored, and once for the queues. One more session ends a decoder that `CREATE INDEX CONCURRENTLY` waits for. `decoders = 0` turns this off. See
the journal.
