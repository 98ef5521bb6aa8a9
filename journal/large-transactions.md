# Large transactions are staged in the replica

## The problem
Five million rows are 42 seconds of the bank's traffic. They cannot be held in a 512 MB heap, must not wait in the source until
their commit (the last row then leaves it 21 s later, see [one reader](one-reader.md)), and may be rolled back in whole or in part.

## Options for where uncommitted chunks wait
| | Effect on trimming the queues | A transaction larger than the queues' cap | Another node takes over |
|---|---|---|---|
| In the queue, read again at the commit | Delays it, for ordinary traffic too | Needs an exception to the cap | Works |
| On the worker's disk | None | Works | The chunks are lost |
| **In a table of the replica** | None | Works | Works |

These options were reasoned about, not measured. Staging in the replica writes the changes to its WAL twice. But it happens in the same
transaction that advances the channel's read position in the queue, so the existing argument for exactly-once apply covers it.

Small and large transactions take the same path. Capture buffers changes up to a limit. Past that limit, it sends the largest transaction's changes ahead as
chunks, and the part that is sent at the commit refers to them. So it does not matter whether PostgreSQL streamed the transaction.

## Savepoints
PostgreSQL's own subscriber remembers where each subtransaction began, which takes memory in proportion to their number. But subtransaction ids are assigned
in order, so a rollback of X undoes exactly the changes so far whose id is X or higher. Each change carries that id,
and a rollback only has to lower the value in one column of the staged chunks.

## Position
A channel's position is (LSN, ordinal), where the ordinal counts the part's changes that were not rolled back. That count is the same however the transaction is split
into chunks, so the queues can be rebuilt from the source while a transaction is half applied.

## Measured
The `batch` workload commits 5 million rows on 12 channels, here under the bank's load on 32 cores. The worst lag is the time that the replica's
backends need to apply them, about 20 µs a row. In samples taken meanwhile, they were running three quarters of the time, and otherwise
waiting to insert into the WAL, to extend the table, or for a shared index page. No single function dominates the profile.

Sending large runs of inserts by `COPY` should ease the first two waits. Alternating runs, worst lag in seconds:

| | 1 | 2 | 3, on a disturbed host |
|---|---|---|---|
| `INSERT` | 11.3 | 9.2 | 38.8 |
| `COPY` from 400 rows up | 9.3 | 9.2 | 15.6 |

Two earlier runs with `INSERT` gave 10.5 and 10.9. `COPY` was never slower and is kept, but these runs do not prove a gain.

A second try dropped the look-up before each update, with PostgreSQL 18's `RETURNING OLD`, and doubled the batches
([the patch](experiments/direct-update.patch)). Alternating on another, busy machine, it gave 7.7 and 7.5 s against 16.3 (disturbed) and
7.6. That is no gain, for SQL that works on one version only.

`./tidemark scenario batch --variant commit` still gave 11.9 s against a goal of 10. [Large parts](large-parts.md) has the reason,
and what was done about it.

## What went wrong
- A batch that only removed rolled-back chunks left the channel's progress unchanged, so it was not committed, and was built again for
  ever. The generator's `batch-trials` workload found it. The simulation had not, because the faulty condition was in `node`, which it does not run.
- The cap on the queues' size caused a deadlock after a restart: parts above the gate filled the queues, so capture stopped reading, but only further reading could raise the gate. The simulation found
  that in 8 of its first 1,000 seeds.
