# A large part is written on several connections, and committed in order

## The problem
After the commit of 5 million rows on 12 channels, the worst lag was 12 s, against a goal of 10 and later 5. We took that for the
work of 12 server processes. Sampling `pg_stat_activity` showed half of the lanes idle: neighbouring channels were placed together, so
all 12 lay on one of the two apply nodes and shared its 8 connections. Worse, a table that is written only at night is planned onto
one channel, and so got one connection.

## What the server can do at best
[A trial](experiments/large-parts/Trial.java) applies the same rows with the replica's statements alone, with no other load. Seconds
for 5 million rows on 32 cores, one run each, on the lab's PostgreSQL 18:

| Connections | 8 | 12 | 16 | 24 |
|---|---|---|---|---|
| As Tidemark does it, 7,000 rows a batch | 8.8 | 7.5 | 6.5 | 6.0 |
| 1,500 rows a batch | | 6.8 | | 5.6 |
| Each connection starts at another key | | 5.3 | | 6.1 |
| Each has a range of keys to itself | | 5.8 | | 6.1 |
| No index on the undo table | | 4.6 | | 4.6 |
| No undo table | | 3.7 | | 3.6 |

One connection needs 10.8 µs a row. At 24, a quarter or more of the time is spent waiting to insert into the log, however the keys are
dealt, and 128 MB of `wal_buffers` gave no gain. **So connections cannot bring this server to 5 s; only fewer log records can.** Small
batches help because a page's dead rows are sooner free: 86% of the updates needed no new index entry, against 59 to 65%.

## Options
- **Slices of a channel by key, each with a position.** New durable state, which promotion, rebuilding and barriers would all have to know.
- **Staging typed rows, and applying them by one statement.** It saves the way through Java and the parsing, but not one log record.
  The lanes waited for Java about an eighth of the time. Not built.
- **Starting each channel at another key.** The best of the trial, but it needs proof that no key occurs twice in the whole part.
- **An unlogged undo table** nearly halves the records (2.8 against 5.2 million, for 2 million rows). Promotion and shards need undo after a crash.
- **Writing rows, or their undo, before the commit,** under a name that becomes an LSN later. The only way to far below 5 s that we
  see. It changes the views, and for rows rule 9 too.
- **A relay.** Chosen: a lane fills a batch, passes the channel on, and writes. The next lane writes at the same time if the two batches
  share no key, which is known from memory. Each sets the position last, once the one before has committed.

A channel still has one position, set by compare-and-set, so nothing durable is new and exactly-once needs no new argument. A failure
fails all later batches, and the channel goes on alone from what is stored. Batches that others must read back (fragments, handovers,
deferred changes, barriers) are not overtaken. The simulation writes ahead too, and catches a relay that ignores shared keys.

[Fewer log records](log-records.md) came later.

With it, channels are dealt round the apply nodes, and a chunk and its batch end at 128 kB. On one channel a chunk had been megabytes.

## Measured
`./tidemark scenario batch --variant commit` on 32 cores, worst lag in seconds:

| | | As the first run on a fresh virtual machine |
|---|---|---|
| Before | 12.3 | 17.4, on a disturbed host |
| Channels dealt round | 8.9, 9.0 | |
| And the relay | 8.5 | 11.6 |
| **And small batches** | **7.7, 6.7, 7.8** | **10.2** |
| The same with 24 connections | 7.5 | |

Every first run was slow, also while the batch was open (worst p99 680, 475 and 330 ms, against 79 to 131). We suspect memory that the
machine touches for the first time, and have not shown it.

Two million rows on **one** channel, under 2,000 transactions a second (the `batch` workload, edited): 18.6 s before, 4.8 s after.

The ordinary path is no slower. One run each of `./tidemark bench --cluster full --seconds 20 --warm-up 10`, before and after: p99 30.8 and
30.2 ms, 3.49 and 3.47 cores on the replica, and a drain of 490,000 and 526,000 rows a second.
