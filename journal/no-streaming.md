# A walsender sends each transaction only at its commit

## The problem
Three faults of PostgreSQL's streaming of open transactions were found, one after the other. It [omits rollbacks](silent-rollbacks.md). After DDL that was rolled back it [fails](bugs/retried-ddl-stopped-the-walsender.md),
or [leaves a table's rows out](bugs/a-streamed-transaction-lost-rows-after-rolled-back-ddl.md). Each got a mechanism of its own. The last one guessed from the commit record which transactions to decode again,
and [a large object fooled it](bugs/an-undoubted-streamed-transaction-can-lose-rows.md).

## Options
| | Lag after a large commit | The source's disk | Needs | Code |
|---|---|---|---|---|
| Stream, and decode each streamed commit again | One decoding: 51 s for 5 million rows, on a busy machine | The spilled transaction, and the result in a temporary file | A spare slot, or else [two restarts of capture](bugs/without-spare-slots-batches-restart-a-resync.md) | Keeps all three mechanisms |
| **Never stream** | Sending and applying it | The spilled transaction | Nothing | Deletes them |

The first was not built. It would keep the early writes, but their purpose is a short wait after the commit, and the second decoding takes that away.

Capture's memory is bounded as before: it sends a large transaction ahead in chunks, [however that arrives](large-transactions.md). The physical decoder, which is the default, has none of these faults, and still passes open transactions on.

## Why a decoding at the commit is right
For each row of the catalogs, PostgreSQL keeps the last command id that deleted it, also from a savepoint that was rolled back. That id counts only if the row's `xmax` is a part of the transaction that commits.
Such a deletion is the row's last, and by the commit its id has been read. The id that *inserted* a row is the first for its place, which is wrong [if a vacuum has freed that place](bugs/a-vacuum-between-two-tries-of-ddl-stops-the-walsender.md).
This is from knowledge of PostgreSQL's design and from the variants in `RetriedDdlTest`, and is no proof.

`SqlDecoder` still asks for streaming, to notice a large transaction. It gives up at the first streamed block, and passes none on.
`ReportScan` streams too. It takes only logical messages, about which no catalog decides, and an error only closes the tables in doubt. Without streaming it would meet the quadratic time below.

## Cost
One transaction into one table with `decoding = "logical"` and four channels, left open for 20 s. Single runs on four cores that were shared with both servers and other tests, with `fsync = off`.

| Seconds from the commit until it shows | `c97154d8` | Now | Spilled now |
|---|--:|--:|--:|
| 2 million short rows, PostgreSQL 15 | 0.4 | 7.0 | 392 MB at most |
| 600,000 savepoints with a row each, 15 | 1.3 | 3.3 | Nearly nothing |
| The same on 18 | Not run | 9.8 | 479 MB |

Other commits were 0.1 to 0.2 s late before that commit.

- `logical_decoding_work_mem` was 4 MB, for short bursts. It is now the source's own setting, so that less is spilled and an operator can raise it.
- Capture cannot see an open large transaction under the walsender. So after a restart beside one, the parallel decoders may be tried in vain.

## What went wrong
At first the 600,000 savepoints had not arrived after four minutes on 15. Before 17, PostgreSQL spills the largest *sub*transaction, here one row, and searches all of them to find it. Streaming had taken the whole transaction at once.

A limit of 1 GB for every walsender ended that too, but would let any large batch take that much of a small source's memory. So `DecodingMemory` raises it only when `pg_stat_replication_slots` shows some 10,000 savepoints of up to 32 kB. A first limit of 4 kB left 100,000 savepoints of 5 kB stalled, as an independent test found.
The walsender is replaced for that, and again when the transaction has ended. `SilentRollbackTest.veryManySavepointsGetMemoryUntilTheirCommit` shows the first.

## Details that the manual leaves out

### Large transactions

A walsender sends each transaction at its commit, since PostgreSQL can leave out rows when it streams an open one. Only the physical decoder has a large transaction
written while it is open. Under the walsender:

| | |
|---|---|
| Lag | Later commits wait until the transaction has been sent and applied: 7 s for 2 million short rows. Nothing waits while it is open |
| The source's disk | What exceeds `logical_decoding_work_mem` is kept in `pg_replslot` until then: somewhat more than the transaction's WAL. The second decoding can need that twice more |
| The source's memory | Before 17, spilling very many savepoints takes quadratic time. Capture notices that, and replaces the walsender with one that has four times the `logical_decoding_work_mem`, up to 1 GB, until that transaction has ended |
