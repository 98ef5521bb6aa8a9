# A large part is applied with fewer log records

`BulkUndo` has since been [removed](statements.md#wrong-guesses).

## The problem
After the work on [large parts](large-parts.md), a transaction of 5 million rows still caused 6.7 to 7.8 s of lag against a goal of 5. The server inserts about 2 million WAL records
a second, however many connections write. [`Waits.java`](experiments/large-parts/Waits.java) counted 14.7 million records for those
rows and the bank's load beside them, where about 11 million should be enough.

## Options
[A trial](experiments/large-parts/Records.java) applies the same rows to a bare PostgreSQL 18 on 32 cores: half of them updates, four
tenths inserts, a tenth deletes. One run each, on 16 connections.

| | Seconds | Million records | Updates that stay on their page |
|---|---|---|---|
| As it was (two runs) | 8.95, 8.14 | 15.0 | 21% |
| Old versions go to undo by `COPY` | 7.89 | 12.0 | 22% |
| Channels staggered | 5.76 | 11.3 | 99% |
| **Both** | **5.63** | **8.4** | 99% |
| **Both, on 24 connections** | **3.94** | 8.4 | 99% |
| Both, and no index on undo | 4.07 | 5.4 | 99% |
| Staggered; undo unlogged, with one logged value for each batch | 4.59 | 5.6 | 99% |
| Staggered; no undo, as if it had been written before the commit | 4.04 | 5.3 | 99% |

On a second, new server with 256 MB of `wal_buffers`, "both" took 8.3 s, and 9.0 s on 24 connections with smaller batches. A third to a
half of that was spent waiting to insert into the WAL. We suspect the creation of WAL segments, which the first server had already done. **So 3.94 s is a
best case.**

- **Staggering.** Rows are assigned to channels by hash, so all channels work on the same pages. If they advance side by side, they update half of a page's rows at
  once, where there is room for 15%; the rest move to other pages, and need index entries. If they run a tenth of a second apart, each finds the room free again.
- **`COPY`** is the only statement that logs a page of rows in one record, and it reads only from the client. So the table's apply function
  returns the old versions as text, and the worker sends them back. Large ones stay on the server, to keep memory bounded (rule 8).
- **No index on undo,** or a table of its own for each large part: a look-up would scan millions of rows until the part is published.
- **Unlogged undo:** a crash would have to rebuild it from the logged values, across schema changes, before a promotion could go back.
- **Undo before the commit:** until the commit, the undo rows lack the LSN at which they end, so every view would always have to look that up.
- **The rows themselves before the commit,** hidden as PostgreSQL hides an open transaction's. Only this could bring the lag under a
  second. It breaks rule 9, and a rollback would cost what the commit costs now.
- **Publishing other transactions meanwhile** breaks the promise of whole transactions: the consistent LSN would no longer stand for a prefix of the WAL.

The last five were not built; the trial gives the most that three of them could gain.

## The choice
We made three changes. `BulkUndo` writes undo by `COPY`. `LargePartPriority` staggers the channels, and puts the large part before all that was committed after it. And the default is now 24 connections.
`experiments/large-parts/watch.sh` runs `./tidemark scenario batch --variant commit` and counts the records. On 32 cores, one run each:

| | Connections | Worst lag, s | Million records | Connections waiting for the WAL |
|---|---|---|---|---|
| Before | 16 | 7.67 | 14.7 | 0.7 |
| `COPY`, and the part goes first | 16 | 6.95 | 11.8 | 0.3 |
| And staggered | 16 | 6.32 | 8.6 | 0.3 |
| **The same** | **24** | **6.09** | **8.3** | 2.8 |
| With batches of 256 kB, not 128 | 32 | 6.36; 8.13 as the first run on a fresh machine | 9.9; 9.1 | 9.9; 11.8 |
| That without `COPY` | 32 | 6.68 | 11.6 | 11.3 |

**The goal of 5 s is missed.** The limit is now CPU: 15 µs a row on 16 connections and 19 on 24, beside the bank's load and the checker.
The profile is flat, with no function above 4%. What is left to remove is the undo's index, a quarter of the time in the trial.

## What it costs
- At first every batch with 400 replaced rows sent its old versions through the worker. Draining small transactions on 13 busy cores then cost the
  replica 72 and 76 s of CPU against 67 and 70 with uniform keys (62 and 63 against 61 and 66 with skewed ones). Now only a large part does so.
- Each table has a second function, made from the same `apply.sql`.
- Staggered channels keep about a million more rows' pages in use at a time.
- Eight more connections are open, and idle unless there is a large part or a backlog.

## From PostgreSQL
`./tidemark bench --source postgres --phases lag --batch 5000000 --rate 15000 --seconds 30 --warm-up 5`, once, as the first run on a fresh
machine: 17.1 s at worst against a subscription's 31.0, which is 55% and **misses the goal of half**. Ten of the 17 s had built up while the
batch was open. On another machine the walsender was then using a whole core, two fifths of it in system calls: it cannot send the batch and
the bank's rows as fast as they are written. At 8,000 transactions a second it could, and lag stayed under 0.9 s until the commit.

A run at 25,000 a second was cut off after 280 s, during the subscription's turn, and left no figures.

## Wrong guesses
- We took the WAL for the only limit. With fewer records, 16 connections were simply too few; with 32, the WAL was the limit again.
- PostgreSQL's `COPY` has a fixed cost of its own, 8% of the trial's CPU, so larger batches looked better. They let fewer updates stay on their pages.
