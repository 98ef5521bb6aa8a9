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

## Details that the manual leaves out

### The choice of decoder

Either the source decodes its WAL, in one walsender with `pgoutput`, or capture streams the physical WAL and decodes it itself.
What each achieves is measured beside a standby.

| `decoding` | Who decodes |
|---|---|
| `"auto"` (the default) | As `"physical"` if `pg_hba.conf` lets Tidemark's role in for `replication`, and every replicated column's type can be printed. Otherwise the walsender |
| `"physical"` | Capture. The walsender takes over for what capture cannot decode |
| `"logical"` | The walsender |

Tidemark has been checked against the releases up to 15.20, 16.16, 17.12, 18.7 and 19.0. With `"auto"`, a later minor release first gets a trial: the walsender stays at work
until the physical decoder has agreed with it on 100 consecutive commits with changes, in every row. The result is kept across restarts and failovers. At a difference the trial starts again
after a pause, and none of the physical decoder's rows has been used. `"physical"` does without the trial. An unknown major release, record or flag is never decoded.

The setting may change at any restart. `tidemark check` tries the stream, and says which decoder it will be and why:

```
$ tidemark check --decoding auto --source ... --replica ...
Decoder logical. In table public.t, the type isbn13 has no printer.
```

With `"auto"`, the login is tried once for each connection to the source, so restart capture after changing `pg_hba.conf`. Types are looked at again every minute.
`status` has a line such as `Decoder physical: ...`, and so have its JSON and the metrics.
Unless `decoding` is `"logical"`, a source that is left to the walsender gets a warning from `check` and `status`, and raises `TidemarkDecoderFallback`.

### Physical decoding

Capture streams the WAL as a standby does, follows the catalogs in it, and prints each row as `pgoutput` would. One thread reads the records, up to four
are started to print rows and find their channels when they pile up, and one orders the commits into frames. A transaction is passed on while it is open once it has 1 MB.
Such a one also brings the rows of `CREATE TABLE AS` and of rewrites, which `pgoutput` leaves out.

**The stream carries every database of the server,** including excluded tables and password hashes. Capture neither stores nor logs
those, but protect the capture nodes as you would a standby.

| It needs | |
|---|---|
| Release | PostgreSQL 15 to 19, on 64-bit little-endian Linux with 8 kB blocks |
| Database | UTF8; tables of the `heap` access method; [types that Tidemark can print](printing-values.md#left-to-the-walsender) |
| Rights | None beyond logical decoding's. From 16 on, `GRANT EXECUTE ON FUNCTION pg_log_standby_snapshot()` makes handovers and failovers shorter; `tidemark grants` includes it |
| Connections | Three more ordinary sessions, and two of `max_wal_senders`; for moments, three. With fewer free, the walsender stays at work. If there is room, a fourth session and a slot for the slot's copy |
| Network | Twice the WAL, or once beside a keeper. A second stream [checks the first](bugs/a-revert-spliced-the-physical-stream.md), unless that is a backlog. That is done once for each flush of frames, just before it, and adds a round trip to a commit's way, or **a second with `log_replication_commands`**. Under load it connects anew about every 1.5 s |

Where any of this is missing, or a hosted service refuses the stream, the walsender stays at work and `status` says why.

#### Handovers

A change of decoder loses and repeats no commit. Transactions that are open are sent again.

1. Every stream starts a walsender, which takes the slot. The physical decoder reads the WAL from the slot's `restart_lsn`, and takes over once it has caught up.
   If it has stored catalogs, capture waits up to 30 s for it and takes nothing from the walsender.
2. While it is at work, the logical slot is advanced in SQL, with pauses of 1 to 5 s. Each advance rereads the WAL from `restart_lsn`.
   So while an open transaction, in any database, keeps over 64 MB, the pause is 100 times the last advance and at least 15 s, unless `idle_replication_slot_timeout` is set. **The slot shows as inactive** most of the time. If something drops it, capture
   hands over, and makes it again from a temporary copy, `tidemark_..._second_spare_PID`. The initial sync keeps one too. That needs two free slots, and a capture that keeps running, so let clean-up jobs spare `tidemark_*` all the same.
   To be rid of the slot, stop Tidemark and run `tidemark destroy`. The reader is `tidemark physical SLOT` in `pg_stat_replication`.
3. If it gives up, a new walsender goes on from the last commit.
4. It tries again when the walsender has passed the cause, after a pause of 0.1 s. The pause doubles up to a minute while it keeps giving up.

| Event | What happens |
|---|---|
| DDL | No handover |
| A row with a type that cannot be printed, or too large | A handover. If such rows are frequent, the walsender does nearly all the work |
| `synchronized_standby_slots` | The decoder waits for those standbys, and hands over if one is silent for 5 s. It obeys a new setting within 0.2 s |
| The source restarts or fails over; capture fails over | A new stream, with the usual checks. After a promotion the walsender stays until `restart_lsn` has passed the fork |

A new walsender has to reread the WAL from `restart_lsn`. That took 0.4 to 0.7 s on 18 at 5,000 transactions a second, and 1 to 2 s
on 15 at 10,000. An open transaction holds `restart_lsn` back, so **a handover during a large batch makes the source decode all of the batch so far.**

#### Memory

Every buffer of the decoder has [a limit](physical-decoder.md#decisions) (`WalDecoderMemoryTest`): 32 MB for the rows of open transactions, 32 MB for TOAST values
that await their row, and 4 MB for rows on their way to capture, with at most three times that in text.

A row may have 100 MB of text, or a fifth of the buffers' heap; a `bytea` counts twice. Its TOAST values beyond 8 MB wait in an unnamed file in the data directory, if that has 1 GB free beyond `queue.reserve`, and otherwise may take 16 MB in all.
So may the old row of a table with `REPLICA IDENTITY FULL`, which the WAL has in one record. Another database's rows may have any size.

#### The audit

Before the slot is advanced, a sample of up to 10,000 events is compared with what `pg_logical_slot_peek_binary_changes` gives for the same
commits. No commit waits for that. Samples are at least 2 s apart, and spaced so that the source spends about 2% of a core on them. A difference turns the physical decoder
off, closes the tables concerned until they are resynced, and raises `TidemarkDecoderMismatch`.
It stays off across restarts and failovers, until capture has once been started with `decoding = "logical"`.

#### What is not done

- The decoder is trusted for its tests. The audit finds a wrong row only after it has been published, and only if it is in a sample.
  It leaves out large transactions and new storage, and pauses while one is open and around DDL. `tidemark verify` covers those.
- If capture dies in the moment after a difference is found, the finding or the closing of its tables can be lost.
- A trial sees only the types and kinds of record that its 100 commits have. While it lasts, on a quiet source for long, the walsender's limits apply.
- The WAL is never read from a standby.
- After a restart of capture, a large transaction that is open is decoded and queued again from its beginning, and later commits wait for that. A warm spare goes on with it.
- **A transaction with millions of savepoints can stall replication.** Above a million that are open in the replicated database, or above four million in one transaction of any, the physical decoder gives up. Before 17 the walsender then takes quadratic time once their rows
  exceed 1 GB, unless `logical_decoding_work_mem` is higher. A loop with an `EXCEPTION` block makes
  one savepoint for each turn, so commit it in pieces.
- The status page and `tidemark.status` on the replica do not show the decoder.
- No real hosted service has been tried; the test of a refusal uses a proxy.
