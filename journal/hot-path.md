# Where the lag and the cores went, and four changes

## The problem
At the bank's load from the generator, lag was 18 ms at the median and 33 ms at p99, on 6.2 to 6.6 cores. The goals are 25 ms and 5 cores.
Flushing frames more often and adding apply connections [had not helped](apply-connections.md). So we made each stage record the age of the newest commit that passed it
([the patch](experiments/hot-path/trace.patch), for `8180270`). On 13 shared cores, before any change:

| | Frame flushed | Watermark advanced | Workers allowed to apply | Applied on all channels | Published |
|---|---|---|---|---|---|
| Median age, ms | 0.7 | 3.8 | 4.7 | **16.5** | 18.5 |

One *turn*, in which an apply connection reads some channels' frames and commits them, took 2.6 ms to read and 1.9 ms to commit. That is longer than the interval
between flushes, so the channels drifted apart, and the slowest of 40 was two or three turns behind. Reading frames back from BookKeeper took 1.3 cores, all of it
spent in waking threads: there were some 10,000 reads a second, of 800 bytes each.

## 1. Capture feeds the workers
- **Send frames with the watermarks**, by way of the gate. This needs no new connection, but the gate would carry all the data, for every copy.
- **Use one ledger for many channels.** There would be fewer reads, but a channel could no longer stall, be trimmed or be assigned independently of the others.
- **Push frames from capture straight to the apply nodes,** over one connection for each channel assignment. Chosen; the other two were not built.

A frame is pushed only once it is durable, so it is exactly the frame that the queue would return, whichever capture process sends it. The push is best-effort:
either end drops frames that it has no room for, a channel that is behind stops asking for them, and the worker reads whatever is missing from the queue.
The time to read frames fell from 2.6 ms to 0.04, and the CPU of the bookies and apply nodes together from 2.8 cores to 1.4.

## 2. A channel without parts commits nothing
The consistent LSN is the lowest of the channels' *resolved LSNs*, up to which each has nothing left to apply. The publisher read these from the channels'
progress rows, so every row had to be updated whenever the gate moved. The options were:
- **One row for all of a worker's idle channels.** To be crash-safe, a channel that becomes active would then need an extra transaction.
- **Trust the workers' reports as long as the publisher's connection is alive.** But a worker's commit may date from before the server restarted.
- **Let the workers report a fact about the WAL, and have the replica check the rest.** Chosen.

A `ResolvedLsn` says "this channel has no part after LSN a, up to b". That is a fact about the source's WAL, and stays true for ever. A `PublishProposal` lists the channels
whose *a* lies above the last consistent LSN. `publish.sql` advances only if it finds that those parts have been applied and that this last LSN has been published. So the cost of publishing
depends only on the number of busy channels. In the simulation, proposals are refused after crashes; when they are trusted unchecked, promise 2 (whole transactions) is broken.

The progress rows' key is now (channel, applied LSN, commits). That rules out HOT updates, but the index finds the newest version of a row at once,
however many versions an old snapshot keeps. With (channel, commits) alone, the publisher read a whole index page for each channel, which took 40% of its CPU time.

## 3. Flush intervals and batch sizes follow the load
After a flush, capture waits 0.12 ms for each frame that it flushed, and at least 3 ms, before the next one. The size of a turn is measured in *effort*, where an insert counts as one and a replaced row
as three. Each apply connection takes its share of all the work that is waiting, and all the connections that are needed for it are woken at once.

These are single runs of 20 s on 32 otherwise idle cores. The core counts cover everything but the source, and include the checker's 1,300 reads a second.

| 25,000 tx/s | p50 | p99 | Cores |
|---|---|---|---|
| Turns of 24 kB | 16.7 | 32.0 | 4.2 |
| 12 kB | 13.5 | 26.4 | 4.3 |
| 6 kB | 12.5 | 25.8 | 4.7 |
| 12 kB, 0.18 ms a frame | 16.6 | 31.2 | 4.4 |
| Effort 160, with change 4 (two runs) | 13.4, 14.5 | 26.4, 28.3 | 4.6, 5.3 |
| Effort 100 | 12.5 | 23.1 | 4.9 |
| Effort 160, 0.08 ms a frame | 11.9 | 25.6 | 5.1 |

Less lag costs more CPU, and both goals are met only in a narrow range: we chose an effort of 128. At 125,000 tx/s, fixed turns of
12 kB gave a p99 of 1,974 ms, turns of 48 kB gave 191 ms, and turns that follow the load gave 133 ms. At 175,000 the replica's 16 apply connections fell behind.
At 1,000 tx/s, a minimum of 1 ms between flushes gave a p50 / p99 of 6.6 / 14.2 ms on 2.7 cores, and a minimum of 3 ms gave 7.1 / 14.5 on 1.9.

## 4. New WAL segments are not filled with zeros
Until a checkpoint lets it recycle WAL segments, PostgreSQL fills each new one with 16 MB of zeros while all commits wait. Here that happened twice a second.
Tidemark's sessions turn `wal_init_zero` off if they have the privilege. The p99 time to publish fell from 11.8 and 15.4 ms to 5.4 and 5.9, its median rose by 0.2 ms,
and the p99 of lag fell from 29.0 and 30.8 to 28.3 and 26.4. On a server that already recycles its segments, the setting makes no difference.

## What is left
- The replica uses 70% of the CPU, three quarters of that for the rows themselves. Finding a row by its key takes 26%, index entries
  18%, and parsing text 10%. The profile is dominated by cache misses, so huge pages may help; we did not try them.
- A transaction of a few rows still takes 1.2 ms on a virtual machine whose cores sleep in between. With two fsyncs in a row, that
  makes the 7 ms at low load.
- The bookies' fsync has a p99 of 10 ms. Grouping their journal writes by time did not change that.
- **Merging a hot key's updates** (rule 6) was not built. It would save only the undo rows of versions that one batch both makes and
  replaces, and promotion, `verify` and heads all rely on every LSN being exact.
- The JVM's garbage collector pauses capture for 3.5 to 5 ms twice a second, mostly to wake 13 to 23 threads for each of its phases. With one or two threads the
  pauses were 2.3 to 2.6 ms, but p99 lag did not change (23.4 and 23.9 ms against 23.8, one run each), so the default stays.
- Idle, with 50 tables, `run` takes 0.09 cores and the two servers 0.025, spread over twenty timers. None is over 0.006.

## Wrong guesses
- We expected the fsyncs to be most of the lag. They are a third.
- An idle channel's resolved LSN was at first recomputed for each new apply limit. It then moved backward whenever a frame had been announced but not yet read.
- We blamed Tidemark for the slow first runs on a fresh virtual machine. In fact the host allocates the machine's memory only when it is first touched:
  writing 30 GB to a `tmpfs` took over 100 s. After that warm-up the first run had a p99 of 28 ms; a first run without it, on an earlier commit, had 108.
