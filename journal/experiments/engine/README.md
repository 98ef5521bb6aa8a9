# Real tables, written by many processes in one transaction

**Undo and views are what limits the replica.** A 670-line C extension lets several processes write **one ordinary transaction on plain tables**. Against today's statements it takes
2.6 times less CPU and half the WAL, and drains twice as fast. Reads are 2 to 60 times quicker. None was torn.
It still needs 3.5 times a standby's CPU, and **cannot serve cut-offs, pins, shards or hosted replicas.**

**Recommendation:** build it as a second storage mode, for sites with one server. **As it is, the prototype can corrupt data:** [the review](review.md) shows how, and has the cures. [On 32 cores](../../one-transaction.md#the-prototype) it wrote 1.2 million rows a second.

## What was built

| | |
|---|---|
| A1, A2 (`direct.c`) | One call writes a packed batch through the table and index access methods: with undo (A1), or to plain tables (A2) |
| B1 (`group.c`) | Connections keep their own XIDs. One commit record names them all, and a shared hold of `ProcArrayLock` makes them end together |
| **B2** (`crew.c`) | One connection, the leader, hands the batch to background workers, which write under **its XID**. It then commits as usual |

B2 changes nothing in commits, snapshots or recovery. It needs no `shared_preload_libraries`.

Spock writes through executor state. PostgreSQL's proposed parallel apply orders separate transactions by their dependencies. Citus commits in two phases, without a common snapshot.

## Writing

PostgreSQL 18, eight cores of a busy machine, six connections or workers, 120,000 rows/s, data in memory. The stream is `core` without DDL.
Capture and Java are absent. Medians of three runs; all ended with the same hash. CPU is the whole server's.

| | µs a row: flush every 5; 2 ms | Flat out: k rows/s; µs | WAL a row: bytes; records |
|---|--:|--:|--:|
| Today's SQL and undo | 40.9; 47.4 | 266; 20.7 | 435; 3.8 |
| A1 | 24.4; 32.1 | 400; 13.3 | 404; 3.1 |
| Plain SQL (torn) | 28.1; 35.3 | 451; 11.9 | 228; 2.2 |
| A2 (torn) | 16.2; 20.5 | 614; 8.2 | 208; 1.8 |
| A2+B1 | 16.5; 20.5 | 469; 8.6 | 208; 1.8 |
| **A2+B2** | **15.6; 17.5** | **535; 9.1** | **206; 1.7** |
| The same with raw datums | 13.7; 16.5 | 610; 7.5 | 207; 1.7 |
| Standby, replay only | | 221; 4.4 | 275; 3.1 |

Page images add about 100 bytes, and 200 for the standby. The product measures 54 µs where this control has 41.

| Flush until visible: p50 / p99, ms | 5 ms | 2 ms | 5 ms, no fsync | 2 ms, no fsync |
|---|--:|--:|--:|--:|
| Today | 10.2 / 117 | 10.9 / 45 | 10.0 / 28 | 9.2 / 42 |
| A1 | 5.1 / 59 | 3.1 / 25 | 4.2 / 16 | 2.5 / 17 |
| Plain SQL | 5.1 / 19 | 3.1 / 14 | 4.9 / 15 | 2.9 / 15 |
| A2 | 3.5 / 12 | 2.0 / 15 | 3.1 / 9 | 1.6 / 8 |
| A2+B1 | 3.7 / 16 | 3.6 / 25 | 3.3 / 13 | 2.0 / 14 |
| **A2+B2** | 3.6 / 24 | 3.6 / 31 | 3.4 / 11 | 2.0 / 9 |

With fsync, the shared disk decides p99: today's ranged from 29 to 656. Today's six connections are nearly saturated; eight gave 6.0 / 17 without fsync.

**Flat out, CPU is the limit.** Independent connections run 79 to 87% of the time, and otherwise await the client. B2's workers wait 18% for the leader or each other,
and 5% for `BufferContent`. With 4, 6 and 8 workers it reached 414, 507 and 621 thousand (no fsync; 4 and 8 run once), and that wait grew to 14%. **More cores were not tried.**

**The slowest worker** costs B2 0.3 ms a flush, since idle workers take others' tables. It costs B1 0.6. Flat out, B2 loses 13% against A2, and B1 24%.
On cold data, reading ahead gained 24 and 38% in two runs. Raw datums save 12%, but a bad one corrupts a table: stay with text.

## Reading

The product's real views, with empty undo. Medians of three, in ms.

| | Plain | View |
|---|--:|--:|
| Key look-up: prepared; planned | 0.054; 0.076 | 0.30; 0.81 |
| A million rows: sum; count | 54; 32 | 107; 82 |
| Join | 102 | 275 |
| One key in 30 partitions: prepared; planned | 0.10; 0.10 | 1.9; 6.0 |
| One partition's sum | 6.1 | 17 |

The view does prune, but planning it takes 6 ms.

## Is it whole?

Transfers over 12 tables, read in `READ COMMITTED`, `REPEATABLE READ` and by parallel query. Faults take turns: immediate shutdown, `kill -9`, terminating a worker, terminating the leader.

| | Torn reads | On its standby | After faults |
|---|--:|--:|---|
| No group | 3,109 of 4,556 | 2,755 of 4,470 | Torn at the first |
| B1 without its record | 0 of 5,097 | 324 of 5,198 | Whole in 40; too short a window for this test |
| B1 | 0 of 5,201 | 0 of 4,849 | Whole in 40, but **5 server panics** |
| **B2** | **0 of 5,386** | **0 of 4,588** | **Whole in 148,** no panic, `amcheck` clean |

B2 passed shorter runs of both tests on **15, 16, 17 and 19**, with assertions on 18 and 19. B1 passed the reads there. Power loss was not tested.

**B1 loses.** A process that is terminated after the record panics the server. A stuck member blocks every commit and login. The record lacks DDL's invalidations.

### What B2 leans on
It calls `SerializeTransactionState`, `StartParallelWorkerTransaction` and `AtEOXact_PgStat`, and sets `XactLastRecEnd`. Workers stay out of parallel mode, and release their locks by a parallel worker's abort, which writes no record.
All are exported, but **PostgreSQL does not support this use.** Review every release.

| Danger | Defence |
|---|---|
| A worker writes after the XID has ended: corrupt indexes | The leader waits for all on every way out |
| The leader reads a row that the crew changed twice. **Tried:** an assertion fails; a normal build goes on silently, so that read cannot be trusted. Stored rows were intact | Only a rule so far. Enforce it by a hook |
| Members of a lock group do not exclude each other in GIN | No lock group, but a lock timeout. One GIN index that all workers wrote was complete |
| A worker is terminated just before the commit, and frees its locks early | Checked at pre-commit; a small window remains |

Not built: keyless tables, expression and partial indexes, generated columns, fragments, checks of privileges and encoding.

### Hard cases
- **Five million rows need no joining.** They get their own leader and crew, and commit alone between two batches. Inserted over 20 s beside the stream, they **committed in 1 to 2 ms.**
  The open XID raised the stream from 15.1 to 18.8 µs, and p99 from 6 to 10 ms (no fsync, single runs). Longer ones will cost more.
  Not built: a chunk must wait until earlier commits are visible, and a rollback to a savepoint, a crash or a row conflict restarts it from its staged chunks.
- **DDL** ends the batch. Its whole transaction runs in the leader alone. Adding and dropping a column and a table took 7 to 11 ms. Readers must still be evicted.
- **A stalled worker** stops all apply. Readers and other commits went on, except once, when it was frozen with a page locked, as any backend can be. No channel can run ahead.

## Without an extension

No way gets most of the gain at this load. Single runs:

| | Result |
|---|---|
| Today, flushing every 20; 50 ms | 34; 27 µs, at a p50 of 20; 36 ms |
| Plain tables, all connections commit at once | 10% of reads torn |
| **Plain tables, one connection** | Whole. p50 6 ms at 30,000 rows/s, 55 at 60,000; falls behind at 90,000 |

The last gives small or hosted replicas all of the readers' gain. It could be the new mode's fallback.

## How it would go in

Line counts of new code are estimates, without tests.

**A1 only:** a packed writer beside `RowWriter`, `TableStatements` and `RowArray`, chosen in `BatchScript`. Revocation and handovers stay SQL. Every mechanism stays.
About 900 lines of C and 500 of Java.

**A2+B2:** about 2,000 lines of C, and 4,000 of Java and SQL. Some 55 files name undo or its columns.

| | |
|---|---|
| `Scheduler`, `ApplyConnection`, `ApplySession`, `BatchScript` | One turn covers all channels up to one LSN, on one apply node. Writing before the gate stays |
| `Worker`, `Batch`, `KeyedBatch` | Stop at that LSN, and keep no passing versions. **Rule 6 ends:** only batch ends are visible |
| `CopyPublisher`, `publish.sql` | Publishing is the batch's commit. `pause`, `verify` and `SiteHold` must choose batch ends |
| `TableLayout`, `StorageMigration`, `DefinitionFollower` | Real tables, partitions, grants and policies. Only keys stay unique |
| Guards | An executor hook refuses writes, closed tables and unproven restarts. That does need preloading |
| Collector, compaction, tags, revocation, table views, promotion rewind | Not needed: 3,500 lines and much of `view`'s 7,300. `EarlyWriter` shrinks. They remain for the old mode |
| Cut-offs, pins | **Cannot work.** They would need a history table, written only while one exists |
| Heads, shards | **Cannot work.** A shard cannot show an earlier LSN |

## Recommendation

1. **Build A2+B2** with text values, and one SQL connection as its fallback. Estimate: apply falls from 6.5 cores to 2.5.
2. **Keep today's mode** for cut-offs and shards. Give it A1 afterwards, from the same C code. A1 alone gains 1.7 times and nothing for readers, which does not pay for an extension.
3. First try 16 to 24 workers, power loss, and a large transaction of updates.

The price is two modes, and C code that can crash the replica.

## Repeating it

`PG_BIN=/usr/lib/postgresql/18/bin ./run.sh -c 6 -s 5`. Its head lists the other commands. `results.txt` has the runs.
