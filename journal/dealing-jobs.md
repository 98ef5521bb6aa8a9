# Dealing a job to workers

The [cured form](one-transaction.md) checks far more than its prototype. Is it as fast, and can it be made faster?

**Method.** [`experiments/engine/run.sh`](experiments/engine/run.sh) drives both with the same stream: `core` on 500 tables, without DDL, capture or Java. PostgreSQL 18, fsync on, 32 quiet cores (AMD EPYC). The cases took turns, three times,
and every run's tables were checked. CPU is the whole server's. [`dealing.patch`](experiments/engine/dealing.patch) has the switches that were not kept.

## Flat out

24 workers, three million rows in jobs of 100,000, one job for each commit. The last four columns are the share of the workers' samples in one of the runs; the others are within a few points.

| | Thousand rows a second | µs a row | Running | Page locks | `WALInsert` | Idle |
|---|--:|--:|--:|--:|--:|--:|
| The prototype | 988, 908, 997 | 9.4 to 10.3 | 34% | 26% | 18% | 20% |
| **The product:** a table is one task, unless it exceeds half a worker's share | **1,113, 1,012, 1,129** | 9.6 to 10.6 | 39% | 11% | 26% | 23% |
| Tasks twice as large | 928, 908, 985 | 9.6 to 10.3 | 34% | 6% | 27% | 31% |
| Tasks half as large | 1,023, 1,040, 1,078 | 9.9 to 10.6 | 41% | 14% | 23% | 21% |
| A small table always goes to the same worker first | 1,025, 1,025, 1,088 | 9.6 to 10.2 | 39% | 11% | 26% | 23% |
| Tables are weighed by their measured time, not by rows | 1,024, 1,036, 996 | 10.3 to 10.6 | 40% | 13% | 24% | 21% |
| Busy tables are cut by ranges of keys, not by channels | 1,031, 1,114, 1,081 | 9.6 to 10.0 | 40% | 7% | 28% | 24% |

The product is 11 to 13% faster than the prototype in each turn. None of the five variants beats it, so none was kept.

**A wrong guess:** that page locks were the limit. Whatever takes waiting from them gives it to `WALInsert`. The server has eight locks for inserting WAL, and a row makes 1.6 records.

**The limit.** At 9.6 µs a row, 24 cores could write 2.5 million rows a second, so this is 2.3 times the least time. In the way are those eight locks, which are compiled into the server, and the fifth of the time in which workers are idle.
That is the job's last task, and the leader receiving the next job and committing. In a profile of the leader, no part of the extension's planning stood out; it mostly copies bytes and writes WAL.
Not tried: several jobs for each commit, larger `wal_buffers`, other numbers of workers, and receiving the next job on a second connection.

## At the bank's load

118,000 rows a second in a job every 3 ms, at most eight workers, for only two seconds, so the differences below a tenth are noise.

| | Cores | µs a row | p50 until visible, ms |
|---|--:|--:|--:|
| The prototype, which wakes all eight | 1.99, 1.84, 2.09 | 15.7 to 17.8 | 3.2, 3.0, 3.8 |
| One worker for 32 rows | 1.99, 1.52, 1.96 | 12.9 to 17.0 | 3.4, 2.2, 3.1 |
| **For 64, the default** | 1.73, 1.70, 1.97 | 14.4 to 16.8 | 2.9, 2.7, 3.8 |
| For 128 | 1.66, 1.45, 1.57 | 12.4 to 14.1 | 4.7, 3.1, 3.8 |
| For 64, and the same worker first | 1.87, 1.66, 1.64 | 13.9 to 15.9 | 3.1, 2.6, 2.6 |
| For 64, and weighed by time | 1.96, 1.55, 1.92 | 13.2 to 16.7 | 3.7, 2.3, 3.3 |

128 saves a quarter of a core and costs up to 2 ms. In the profile, the extension's own code has 7% of the time, and the kernel 15%. The rest is PostgreSQL's, led by finding buffers and comparing keys.

## Reading ahead

Twelve million accounts that are not in memory, 128 MB of buffers, four workers, jobs of 5,000 rows, on a busy machine. These two were run one after the other, not in turns.

| | Thousand rows a second |
|---|--:|
| Without | 27, 30, 39 |
| A task first asks the kernel for its old rows' pages | 60, 60, 70 |

That takes a second search of the index, so a worker does it only after a task of that table has waited 50 µs for each block that it read. **This is not the disk's limit.** Index pages are still read one at a time, and the workers are idle half of the time,
probably because a cold table is weighed like a warm one. Weighing by time may help here, and was not tried.

## Idle workers

[`caches.sql`](experiments/engine/caches.sql) writes one row to each of 500 tables with four workers, on a busy machine, in turns.

| The job, in ms | New workers | Warm | After 100 other tables were created and dropped |
|---|--:|--:|--:|
| An idle worker reads no invalidations | 61, 54, 74 | 3.6, 2.9, 3.1 | 23, 16, 29 |
| It catches up when the server asks | 53, 57, 65 | 2.8, 4.5, 6.3 | 3.6, 4.5, 5.5 |

A process that falls 4,096 messages behind empties all its caches. Since new workers are so slow, an idle one now stays for five minutes, and leaves after ten seconds only if all places are taken.
