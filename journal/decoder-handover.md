# The physical decoder and the walsender take turns inside one stream

For a while the decoders [worked side by side](bugs/physical-decoders-rows-are-published-unaudited.md). They take turns again, [with events for messages](physical-rows-into-frames.md).
The digest of the layouts has given way to [following the catalogs](wal-catalogs.md).

## The problem
The physical decoder may give up at any commit, and the walsender must then go on. Both have to start reading at the slot's
`restart_lsn`, which can lie many seconds back. Everything that protects capture from a restored or forked source is built on one
logical stream that holds the slot.

## Decisions
The alternatives were weighed, not built.

**A handover stays below `Source.Stream`.** Ending the capture attempt would have been simpler, but that fences every queue again and
repeats the divergence check. Instead `StreamSplice` rolls back the large transactions that were being streamed, and drops the commits
that the next decoder repeats. Capture would drop repeats by itself, but `WalRereader` would miscount them and report a restored source.

**Every stream begins with the walsender.** It takes the slot from an old leader, and proves that the slot is not ahead. The physical
decoder catches up on its own thread meanwhile, so a refusal or an early doubt costs capture nothing. The price is a walsender that
starts and is soon closed again.

**A lost connection is never a handover.** It ends the attempt, as it always has. A new leader ends the old leader's physical
connection, and if that caused a handover, the old leader would take the slot back. Connections that are opened in the middle of a
stream are followed by a query on an older one, since a server restored with its memory has the same start time.

**An old leader is harmless, not fenced.** No one holds the slot between two advances, so a paused leader can still advance it once.
It advances only to an LSN that was durable in the queues, and a new leader never starts below that.

**`destroy` finds the reader by its `application_name`** in `pg_stat_replication`, since the slot is mostly inactive.

**The audit chooses its sample first.** A peek starts at the slot's confirmed LSN, but by the time the slot may be advanced to some
LSN, the transactions after it have long been passed on. So capture records digests from some LSN on, the slot is held there, and
the source returns digests too. Each advance and each peek rereads the WAL from `restart_lsn`, so their pauses are 15 and 50 times
their own duration.

## Starting without a scan
A backlog drained more slowly than on a standby. A timeline of one drain of 4.8 million rows showed why: the layouts were read 3.3 s after the JVM's start,
and the physical decoder took over at 6.5 s. In between it scanned 975 MB of WAL for schema changes, while a logical walsender used a whole core of the source.

| Option | |
|---|---|
| Print no rows during the scan | Built. It matters only while a large transaction is open; the scan still takes 2 s for each GB |
| Scan from capture's position, and not from `restart_lsn` | It would not shorten a backlog's scan, and until the next list of running transactions every `ANALYZE` would count as a schema change |
| Ask whether any catalog row is newer than the slot's `catalog_xmin` | SQL cannot see the rows that were deleted |
| Store the layouts | They grow with the schema, and would be one more stored format |
| **Store a digest of them, with an LSN at which they were right** | Built (`LayoutDigest`) |

The digest is of the catalog rows as they are fetched, so no field can be forgotten. Equal digests do not show that nothing happened in between: a column may have
changed its type and changed it back. They do show that the layouts were right at that LSN, and the decoder reads from before it, so it stops at the first change
like any decoder that had never been interrupted. The digest goes to ZooKeeper with the status, and no one waits for it: if it is missing or too old, the WAL is scanned.

| One run each | Takes over after | Drain, k rows/s | The source's cores | Following again after a kill in the batch |
|---|---|---|---|---|
| With the scan | 6.5 s | 335 | 0.46 | 18.8 s |
| With the digest | 3.1 s | 443 | 0.21 | 13.4 s |

Three later drains had 0.22, 0.39 and 0.24 cores. The second looks like a scan, from a digest that the slot had already passed; its log was not kept.

The goal after a kill is 5 s. Of the 13.4 s, 3 are the start of the JVM and of the queues, 6 go into decoding 830 MB from `restart_lsn` on a cold JVM, and the rest
into catching up. A profile of that stretch is flat, apart from the JIT compiler. Only keeping the staged chunks across capture attempts would remove it.

## Where the lag is
At the bank's load each stage noted the age of the newest commit that passed it; median / p99 in ms, one run each on a host that was busy:

| Source | Frame flushed | Watermark advanced | Applied | Published | Lag |
|---|---|---|---|---|---|
| The generator | 0.6 / 3.4 | 4.4 / 11.6 | 9.8 / 18.4 | 13.2 / 22.4 | 16.1 / 28.6 |
| PostgreSQL, physical decoding | 1.4 / 7.7 | 6.1 / 17.6 | 12.4 / 24.1 | 15.8 / 27.7 | 25.8 / 55.4 |

We had suspected a timer in the decoder. But the source's fsync, the stream and the decoding together add under 1 ms to the median. The rest is the path that the
generator's rows take too, and the time from when a transfer is due until it commits, which had a p99 of 20 ms in that run and 9 ms on a quiet host. There, one run each:

| | p50 | p99 | The cores of Tidemark and the replica |
|---|---|---|---|
| As it is | 18.8 | 33.9 | 6.1 |
| No slot advance and no audit | 18.2 | 32.3 | 5.9 |
| Three garbage collector threads | 18.7 | 32.7 | 6.1 |
| Half the flush interval, and half the smallest apply transaction | 16.7 | 31.6 | 7.5 |
| 16 channels instead of 40 | 15.6 | 29.4 | 6.1 |

None reaches 25 ms, and none was adopted. That takes overlapping the queues' fsync with applying.

## What went wrong
A physical walsender whose reader is frozen survived `pg_terminate_backend`: it blocks while it sends its error message, and ends only at a second signal.
The new leader's physical decoder now sends that one, so that the takeover need not wait for it.

The first policy had only a back-off in time. With a doubt at the end of a large transaction, the physical decoder took over again
while the new walsender was still rereading, streamed the transaction once more, and gave up at the same commit. A long run reset the
back-off, so this could go on for ever. Now the walsender must deliver past all that the physical decoder had read, and a run
without progress does not reset the pause. `HandoverSimulationTest` does not catch the old policy, since chance ends the loop there;
`HandoverPolicyTest` states the rule.

## What events cost
`tidemark bench --source postgres --source-network namespace --size 0.1 --channels 8` gave the load, on 7 or 11 cores of a busy machine. A
separate client inserted a row every 10 ms, polled the replica for it, and ran each event three times on a table of 100 rows. The
worst lag of each is in a table that the documents no longer have.

- At 5,000 and 10,000 tx/s, none of the four everyday events caused a handover or more than 344 ms of lag. Much of that is the
  barrier on the replica, which logical decoding pays too.
- An earlier run at 3,000 tx/s, on four cores that it saturated, had 600 ms for its first new partition, and at most 440 ms for the other eleven events.
- A handover cost 0.4 to 0.7 s on 18, where `pg_log_standby_snapshot()` keeps `restart_lsn` close, and 1 to 2 s on 15 at twice the load.
- The runs on 18 also had one peak outside these events, of 1.8 s with physical decoding and 1.0 s with logical. It was not traced; the
  client's start, which creates three tables, is the likely cause.
- Not measured: thousands of tables (all layouts are read again each time), and a handover during the batch.
