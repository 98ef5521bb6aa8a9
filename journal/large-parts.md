# A large part is written on several connections, and committed in order

## The problem
After the commit of 5 million rows on 12 channels, the worst lag was 12 s, against a goal of 10 and later 5. We assumed that this was the time that
12 backends need. But sampling `pg_stat_activity` showed half of the apply connections idle: neighbouring channels were assigned together, so
all 12 were on one of the two apply nodes and shared its 8 connections. Worse, the routing plan puts a table that is written only at night on
one channel, so it got one connection.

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

One connection needs 10.8 µs a row. With 24, a quarter or more of the time is spent waiting to insert into the WAL, however the keys are
distributed, and 128 MB of `wal_buffers` gave no gain. **So more connections cannot bring this server to 5 s; only fewer WAL records can.** Small
batches help because the space of a page's dead rows can be reused sooner: 86% of the updates needed no new index entry, against 59 to 65%.

## Options
- **Split a channel by key, with a position for each piece.** That is new durable state, which promotion, rebuilding and barriers would all have to handle.
- **Stage typed rows, and apply them with one statement.** It saves the trip through Java and the parsing, but not one WAL record.
  The connections waited for Java about an eighth of the time. Not built.
- **Start each channel at a different key.** This was the best in the trial, but it needs proof that no key occurs twice in the whole part.
- **An unlogged undo table** nearly halves the records (2.8 against 5.2 million, for 2 million rows). Promotion and shards need undo after a crash.
- **Write the rows, or their undo, before the source commits,** under an identifier that is mapped to an LSN later. This is the only way that we see to get far below 5 s.
  It changes the views, and for the rows it also breaks rule 9 (uncommitted rows are never applied).
- **A commit pipeline.** Chosen: one connection fills a batch, passes the channel on to the next connection, and writes. The next one writes at the same time if the two batches
  share no key, which is checked in memory. Each sets the channel's position last, once the batch before has committed.

A channel still has one position, set by compare-and-set, so there is no new durable state and the argument for exactly-once apply is unchanged. If one batch fails,
all later ones fail too, and the channel continues on one connection from its stored position. A batch that later ones must read back (fragments, rows that move between channels,
deferred changes, barriers) has to commit before they start. The simulation pipelines its batches too, and catches a pipeline that ignores shared keys.

[Writing fewer WAL records](log-records.md) came later.

Along with the pipeline, channels are now assigned to the apply nodes round-robin, and a chunk and its batch are limited to 128 kB. On a single channel, a chunk used to be megabytes.

## Measured
`./tidemark scenario batch --variant commit` on 32 cores, worst lag in seconds:

| | | As the first run on a fresh virtual machine |
|---|---|---|
| Before | 12.3 | 17.4, on a disturbed host |
| Channels assigned round-robin | 8.9, 9.0 | |
| And the commit pipeline | 8.5 | 11.6 |
| **And small batches** | **7.7, 6.7, 7.8** | **10.2** |
| The same with 24 connections | 7.5 | |

Every first run was slow, also while the batch was open (worst p99 680, 475 and 330 ms, against 79 to 131). We suspect memory that the
machine touches for the first time, and have not shown it.

Two million rows on **one** channel, under 2,000 transactions a second (the `batch` workload, edited): 18.6 s before, 4.8 s after.

The ordinary path is no slower. One run each of `./tidemark bench --cluster full --seconds 20 --warm-up 10`, before and after: p99 30.8 and
30.2 ms, 3.49 and 3.47 cores on the replica, and a drain of 490,000 and 526,000 rows a second.
