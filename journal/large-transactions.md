# Large transactions are staged in the replica

## The problem
Five million rows are 42 seconds of the bank's traffic. They cannot be held in a 512 MB heap, must not wait in the source until
their commit (the last row then leaves it 21 s later, see [one reader](one-reader.md)), and may be rolled back in whole or in part.

## Options for where uncommitted chunks wait
| | Trimming | A transaction above the cap | Another node takes over |
|---|---|---|---|
| In the queue, read again at the commit | Held up, for ordinary traffic too | Needs an exception to the cap | Works |
| On the worker's disk | Free | Works | Loses them |
| **In a table of the replica** | Free | Works | Works |

These were weighed, not measured. Staging in the replica writes the chunks to its log a second time, but it happens in the same
transaction that moves the cursor, so exactly-once needs no new argument.

A small transaction and a large one take one path: capture holds changes up to a bound, sends the largest transaction's ahead as
chunks when that is passed, and the part at the commit names them. So it does not matter whether PostgreSQL streamed it.

## Savepoints
PostgreSQL's own subscriber remembers where each subtransaction began, which grows with their number. Subtransaction ids are given
out in order, though, so a rollback of X undoes exactly the changes so far whose id is X or higher. Each change carries that number,
and a rollback lowers one column of the staged chunks.

## Position
A position is (LSN, ordinal), where the ordinal counts the part's surviving changes. That is the same however the transaction is cut
into chunks, so queues can be rebuilt from the source in the middle of one.

## Measured
The `batch` workload: 5 million rows on 12 channels, under the bank's load on 32 cores. The worst lag is the time that the server's
processes need to apply them, about 20 µs a row. Sampled meanwhile, they were running three quarters of the time, and otherwise
waiting to insert into the log, to extend the table, or for a shared index page. The profile is flat.

Sending many inserts by `COPY` should ease the first two. Alternating runs, worst lag in seconds:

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
- A batch that only removed rolled-back chunks left the progress unchanged, was therefore not committed, and was built again for
  ever. The generator's `batch-trials` workload found it; the simulation had not, because that test was in `node`.
- The cap deadlocked after a restart: parts above the gate filled it, and only reading could raise the gate. The simulation found
  that in 8 of its first 1,000 seeds.
