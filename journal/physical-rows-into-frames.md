# The physical decoder supplies the rows, and they are printed late

## The problem
At the bank's load one walsender is nearly full: it decodes 200,000 rows a second. The physical decoder only audited it, so it could be no faster.
Before that it had supplied rows, but as `pgoutput` bytes, which one thread printed and another parsed again: 1.3 µs a row on each.

## The roofline
For the bank's rows, with 227 bytes of WAL each, a prototype had measured these. Only the last part has to be serial.

| Stage | ns a row |
|---|---|
| Receiving the WAL | 50 |
| Records and checksums | 190 |
| Printing | 570 |
| Routing | 120 |
| Ordering commits into frames | 200, against 740 in the product |

Without queues, TOAST, savepoints or DDL it made 2.0 to 2.3 million rows a second on three threads. The goal was 1.5 million into the queues on four cores: 2.7 µs a row in all.

## Options
| | |
|---|---|
| Workers take slices of WAL pages, as in the prototype | Not built. A row's layout depends on the catalog records before it, and its TOAST on earlier slices, so workers would guess and the orderer check. It would relieve a thread that takes 300 to 470 ns, and is not the limit |
| **One thread reads every record, and keeps each row as it is stored, with its layout. Others print it later** | Built (`PendingEvent`, `EventQueue`). Rows that are rolled back early are never printed |
| Workers also route, and hand over runs of encoded rows | Built [later](rows-in-runs.md). The route depends on capture's catalog within the transaction. Hashing a key and finding its route is about 5% of the serial thread's samples |

**Both decoders give events** (`Source.Stream`). So a handover needs no place between transactions: `StreamSplice` rolls back whatever is open. A digest that is
taken above the stream is the same for both.

**A printing thread never reports an error.** It stops, and capture's thread prints that row again in its turn. The same rule bounds memory: six bytes of `numeric` can print
131,072 digits, so a batch is printed ahead only up to three times its stored size. Below 32 kB of waiting rows no printing thread is woken.

The price is that a row which cannot be printed, in a transaction that is being streamed, causes a handover at once, even if it is later rolled back.

## Measurements
`tidemark run`, paused, on PostgreSQL 18 with 40 channels. Source, bookie and capture shared four cores of a machine with a load average of 45 to 70. The backlog was 2.9 million
of the bank's rows and then one transaction of 3 million. The clock ran from the first watermark to the last, so the bank's part includes the JVM's warming up.
CPU is in ns a row, by thread.

| | Runs | M rows/s | Reading | Printing | Ordering | GC | C2 compiler | Process |
|---|---|---|---|---|---|---|---|---|
| Bank: events, printed in parallel | 1 | 0.34 | 460 | 510 | 1,410 | 240 | 3,530 | 8,660 |
| And changes encoded on arrival | 3 | 0.30-0.39 | 450-470 | 470-540 | 1,250-1,320 | 210-300 | 3,190-3,740 | 8,080-9,110 |
| And less inlining | 1 | 0.52 | 460 | 520 | 1,170 | 220 | 1,210 | 5,400 |
| And the parallel collector | 1 | 0.63 | 420 | 440 | 1,010 | 250 | 1,010 | 4,640 |
| Batch: events, printed in parallel | 1 | 0.49 | 350 | 390 | 930 | 770 | | 3,790 |
| And changes encoded on arrival | 3 | 0.64-0.86 | 300-330 | 280-330 | 530-600 | 190-220 | | 2,280-3,240 |
| And less inlining | 1 | 0.91 | 370 | 340 | 590 | 180 | | 2,470 |
| And the parallel collector | 1 | 1.04 | 350 | 350 | 560 | 180 | | 2,180 |

**The goal is missed.** Three more runs with compiler options are left out. Two got a fraction of their cores, and one had not reached the bank's end after a minute, for a reason that was not traced.

- *Encoded on arrival* (`HeldChanges`): an open transaction had held six objects for each row, which the collector copied and the commit read cold. The same step parses integer keys
  without a string, and looks a route up once. Other changes to capture landed between the two lines, among them the digest, which adds work.
- *Less inlining* is `-XX:InlineSmallCode=600 -XX:FreqInlineSize=100`. C2 inlines the whole way from the stream to the frame, takes a second for it, and starts again at each
  branch that it has not seen. These options concern every role, and were only tried here.

From a commit's timestamp to its frame, with the source's fsync off: p50 1.0 ms at 200 transactions a second (one window of 8,000 parts), and 2.3 to 2.8 ms at 5,000. The goal was 1.5.
At that rate a flush has up to 40 frames, and is followed by a gap of 0.12 ms for each, so the pacing of flushes explains it.

## Wrong guesses
We expected the serial thread to limit a drain. On four cores the JIT compiler does: it takes more CPU than decoding, printing and ordering together for the first ten seconds.
Warm, the batch's ordering thread would allow 1.7 million rows a second.

## `auto`
PostgreSQL lets any role that may decode one database stream the physical WAL of all, over that same connection. `auto` takes a successful login with `replication=true` as the
administrator's leave. A refusal is logged by the source, so it is tried once for each stream, and not at each back-off. Types are judged when the decoder has caught up:
stored catalogs are as of `restart_lsn`, and judging those let it take over again beside a new column that it could not print.

`synchronized_standby_slots` is asked for by another thread every 0.1 s while WAL flows, and "no limit" is trusted for 0.2 s. The first commit after ten idle seconds asks by itself.

## What the other tests found with this decoder
| Test | Fault | Now tested by |
|---|---|---|
| `RestartTest` | Without stored catalogs, the scan of a backlog ended in an internal error, and the walsender kept the backlog | `PhysicalDecodingTest.withoutStoredCatalogsABacklogIsScannedAndTakenOver` |
| `SourceFailoverTest` | With several hosts in the URI, the driver found no primary for a physical login. So `auto` stayed logical, and its try hung at a silent host | `SeveralHostsTest.theLoginForPhysicalDecodingIsTriedAtThePrimary` |
