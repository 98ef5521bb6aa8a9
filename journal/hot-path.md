# Where the lag and the cores went, and four changes

## The problem
At the bank's load from the generator, lag was 18 ms at the median and 33 ms at p99, on 6.2 to 6.6 cores. The goals are 25 ms and 5.
A shorter tick and more lanes [had not helped](lanes.md). So each stage was made to note how old the newest commit was as it passed
([the patch](experiments/hot-path/trace.patch), for `8180270`). On 13 shared cores, before any change:

| | Cut | Mark | Workers cleared | Lowest reach | Published |
|---|---|---|---|---|---|
| Median age, ms | 0.7 | 3.8 | 4.7 | **16.5** | 18.5 |

A turn took 2.6 ms to read its frames and 1.9 ms to commit. That is longer than a tick, so channels drifted out of step, and the
minimum over 40 of them paid for two or three turns. Reading frames back took 1.3 cores, all of it in waking threads: some 10,000
reads a second, of 800 bytes each.

## 1. Capture feeds the workers
- **Frames inside the marks**, by way of the gate: no new link, but the gate would carry all the data, for every copy.
- **One ledger for many channels:** fewer reads, but a channel could no longer stall, be trimmed or be placed by itself.
- **A link from each shift to capture.** Chosen; the other two were not built.

A frame is pushed only once it is durable, so it is the very frame that the queue would give, whichever capture sends it. The feed
promises nothing: either end drops what it has no room for, a channel that is behind stops asking, and the queue is read for whatever
is missing. Reading fell from 2.6 ms to 0.04, and the queue and apply nodes together from 2.8 cores to 1.4.

## 2. A channel without parts commits nothing
Publishing took the lowest reach from the progress rows, so every row had to be updated whenever the gate moved.
- **One row for all of a worker's quiet channels.** Waking a channel then needs its own transaction, to be safe from a crash.
- **Trust the workers while the publisher's connection lives.** A worker may have committed to the server's previous life.
- **Let the workers state a fact, and the replica check the rest.** Chosen.

A `ResolvedLsn` says "no part after LSN a, up to b". That is true of the source's log for ever. A `PublishProposal` lists the channels whose *a* lies
above the last consistent LSN, and `publish.sql` moves on only if it finds those applied and that LSN published. So publishing costs
by the busy channels. The simulation refuses proposals after crashes, and breaks P2 when it is made to trust them.

The progress rows' key is now (channel, applied LSN, commits). That gives up updates in place, but finds the newest version at once,
however many an old snapshot keeps. With (channel, commits) alone the publisher read a whole index page for each channel, which took 40% of its processor time.

## 3. Cuts and turns follow the load
The gap after a cut is 0.12 ms for each of its frames, and 3 ms at least. Turns are measured in *effort*, where a replaced row counts
as three inserts, and are a lane's share of all that waits. All lanes of a round are woken at once.

On 32 quiet cores, one run of 20 s each. Cores are all but the source's, with the checker's 1,300 reads a second.

| 25,000 tx/s | p50 | p99 | Cores |
|---|---|---|---|
| Turns of 24 kB | 16.7 | 32.0 | 4.2 |
| 12 kB | 13.5 | 26.4 | 4.3 |
| 6 kB | 12.5 | 25.8 | 4.7 |
| 12 kB, 0.18 ms a frame | 16.6 | 31.2 | 4.4 |
| Effort 160, with change 4 (two runs) | 13.4, 14.5 | 26.4, 28.3 | 4.6, 5.3 |
| Effort 100 | 12.5 | 23.1 | 4.9 |
| Effort 160, 0.08 ms a frame | 11.9 | 25.6 | 5.1 |

Lag and cores trade against each other, and both goals are met only in a narrow range: we took 128. At 125,000 tx/s, fixed turns of
12 kB gave a p99 of 1,974 ms, of 48 kB 191 ms, and turns that follow the load 133 ms. At 175,000 the replica's 16 lanes fell behind.
At 1,000 tx/s a least gap of 1 ms gave 6.6 / 14.2 ms on 2.7 cores, and one of 3 ms gave 7.1 / 14.5 on 1.9.

## 4. New log files are not filled with zeros
Until a checkpoint lets it reuse files, PostgreSQL writes 16 MB of zeros for each new one while all commits wait: twice a second here.
Our sessions turn `wal_init_zero` off if they may. Publishing's p99 fell from 11.8 and 15.4 ms to 5.4 and 5.9, its median rose by 0.2 ms,
and lag's p99 fell from 29.0 and 30.8 to 28.3 and 26.4. A server that reuses its files gains and loses nothing.

## What is left
- The replica: 70% of the cores, three quarters of that for the rows themselves. Finding a row by its key is 26%, index entries
  18%, reading text 10%. The profile is of cache misses, so huge pages may help; not tried.
- A transaction of a few rows still takes 1.2 ms on a virtual machine whose cores sleep in between. With two fsyncs in a row, that
  makes the 7 ms at low load.
- The queue's fsync has a p99 of 10 ms. Grouping its journal's writes by time did not change that.
- **Merging a hot key's updates** (rule 6) was not built. It would save only the undo rows of versions that one batch both makes and
  replaces, and promotion, `verify` and heads all rely on every LSN being exact.
- Capture's collector stops it for 3.5 to 5 ms twice a second, most of that in waking 13 to 23 threads for each of its phases. With one or two threads the
  pauses were 2.3 to 2.6 ms, but p99 did not move (23.4 and 23.9 ms against 23.8, one run each), so the default stays.
- Idle, with 50 tables, `run` takes 0.09 cores and the two servers 0.025, spread over twenty timers. None is over 0.006.

## Wrong guesses
- That the fsyncs were most of the lag. They are a third.
- A quiet channel's reach was at first worked out afresh for each clearance. It fell back whenever a frame was announced and not yet read.
- That the first runs on a fresh virtual machine were slow by some fault of ours. Its host gives it memory at the first touch:
  writing 30 GB to a `tmpfs` took over 100 s. After that the first run had a p99 of 28 ms, where one without, on an earlier commit, had 108.
