# Runs of keys, and a quicker drain

**The problem.** Twenty million rows of `core` drained in 31 s, where the hardware's limit is 17. A sixth of the workers waited for the server's eight locks on WAL insertion, and capture queued only 940,000 rows a second
([table 3](where-the-time-goes.md#on-a-quiet-host-with-the-full-backlog)).

**Method.** [`timeline.py`](experiments/batches/timeline.py) lets settings take turns each second within one run, and [`threads.py`](experiments/draining/threads.py) samples what each thread does. Figures are medians of **one run** on 32 cores.

## Fewer records of WAL
Rows already went into the heap 64 at a time. By the workload's mix, a transaction still made about 8.3 records: 5.5 index entries, of which 2.5 are ascending keys, and 2.8 for updates, deletes and pruning.
A worker's profile is flat. Parsing values has a quarter, B-trees a fifth, and WAL a tenth.

[`key_runs.c`](../extension/key_runs.c) adds a run of ascending keys to a leaf with one search, one lock and one generic record. It takes only an entry that fits, and whose key lies strictly between its neighbours', so it needs no check for duplicates.

| | One by one | In runs, three turns |
|---|--:|--:|
| A backlog: µs for a weight of 1 | 10.4 | **8.7, 9.2, 9.4** |
| A backlog: the leader's rate, in the fold's units of effort | 1,664 | 2,149, 1,959, 1,921 |
| The bank's load: the workers' time for a job, ms | 3.7 | 3.3, 3.3, 3.1 |
| The longest task then | `journal`, 2.5 ms | Another table, 2.0 to 2.1 |

| Not chosen | Why |
|---|---|
| Only appending to the last page | Workers that share a table insert before each other's keys |
| Runs for the other indexes | Their keys are random, or equal. Equal keys need posting lists |
| A record of our own, with the three regions that change | It would spare comparing the page, which a run pays once. The format is no public interface |

A generic record has only the bytes that differ. So a page with marks of dead entries, which are not in the WAL, is left to PostgreSQL. With `wal_consistency_checking = generic`, recovery **failed** on the B-tree's other hints, so that setting turns runs off.
`KeyRunsTest` has the B-tree's own records check the replayed pages instead, and catches each of three planted faults in the comparisons. It also passed on a server with assertions.

It once failed with "mismatch between parent key and child high key". In eight more runs, that came exactly in the two in which the crash had left a half-dead page. It is a false alarm of `amcheck`, which PostgreSQL fixed after 18.1.

**More workers still write no more.** From the queues, 16, 20 and 24 took 8.7, 11.4 and 13.7 µs for a weight of 1, and a job took 28 to 29 ms with each.

## Receiving beside the decoder
With runs, apply ended 1.3 s behind capture, so capture had become the limit. None of its threads was over 63% busy. But the decoder's thread waited for room only 4% of the time:
it spent 20% in the socket, and 7% waking the printers for each piece of 128 kB.

In a backlog another thread now receives blocks of 512 kB (`WalReadAhead`).

| 12.1 million rows at `--size 0.3`, under the profiler | Before | After |
|---|--:|--:|
| All was queued after, s, of which starting | 16.5, 3.2 | 14.6, 3.1 |
| Thousand rows a second into the queues, without the start | 910 | 1,050 |
| The decoder's thread: busy; waiting for WAL | 62%; 20% | 45%; 8% |
| The drain, s | 17.8 | 16.1 |

The thread that orders commits is next. It runs for 61% of the time, and waits for 18% while another thread flushes frames under the same lock.

## Five times the bank's load
From the generator, at 601,000 rows a second, apply kept pace with 6 of 16 workers running. Capture did not quite: its lag grew from 1.5 to 1.9 s in 22 s.
A walsender's rows are parsed, routed and encoded by one thread, which ran for 71% of the time and waited for flushes for 24%. Those came every 2 ms, with 41 frames each.
The gap between flushes now grows from 67 MB a second on, where that was 200. Capture then kept up, with a lag of p50 57 ms and p99 101. The first run was under the profiler and the second was not, so that is no clean comparison.

## What did not shorten the median
The host withheld 2.4 cores in this run, so only the columns compare.

| At the bank's load, ms | Without runs | With runs | And preparing during the commit | And a worker for 32 rows |
|---|--:|--:|--:|--:|
| From one batch to the next | 10.0 | 8.8 | 8.2 | 8.0 |
| A batch's middle commit when it is published: median; 90% | 24.9; 43 | 22.5; 45 | 23.8; 40 | 23.0; 37 |

The last two are not kept. `timeline.py` had both at `fa218614`.

**A second leader was not built.** It would overlap the commit of 1.4 ms with the next job, and such an overlap shortens only the wait for the leader, by half of it. Preparing during the commit overlaps as much, and gained nothing measurable.
Nearly every job also has a hot row of the last, and would wait for that commit anyway.

In a traced run on a quiet host, the newest commit was 2.7 ms old at its flush, 7.2 when the gate allowed it, and 11.4 when it was published. A leader that was always ready would publish it at 8.6.
The lag's median was 18.5, so **all that apply could still give is under 3 of the 8.5 ms that are missing.** The rest is the source's own commit, the bookie's sync on a disk that three servers share, and the reader.

## Wrong guesses
- That apply was the drain's limit, and WAL insertion apply's. Both were, by a tenth.
- That with fewer records more workers would pay.
