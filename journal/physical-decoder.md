# Decoding the physical WAL

**Problem.** The source's one logical walsender limits both lag and throughput. A physical walsender costs the source little, but its
WAL has no table names, no column types and no transaction order. `core.wal.WalDecoder` turns that WAL into the messages of `pgoutput`,
so that capture needs no second path and `pgoutput` can serve as the oracle. How values are printed is in
[printing-values](printing-values.md).

## Decisions

**A row is printed when its record is read.** The alternative was to keep the raw tuple until the commit, as PostgreSQL does. That
keeps raw WAL in memory for as long as a transaction is open, and prints a large transaction only after its commit. A row that cannot be
printed marks its savepoint, and stops the decoder only if it commits.

**Savepoints need no tree.** While a savepoint is open, all changes have its transaction ID or a higher one, so a rollback removes a
suffix. One case is special: an abort record does not name the top-level transaction, so a savepoint that wrote nothing itself is
recognized only by the children that its abort record lists.

**Nothing is spilled to disk, so every buffer has a limit and a way out.**

| What | Limit | Beyond it |
|---|---|---|
| One transaction's changes | 4 MB, then 256 kB | Streamed |
| All transactions' changes | 32 MB | The largest is streamed |
| A record, a row, a row's TOAST values | Set by the caller | The record's checksum is verified as it passes; a doubt at its commit |
| All TOAST values that wait for their rows | Twice that | A doubt at the commit |
| Output that waits for the WAL to reach new layouts | 32 MB | A doubt at once |
| Savepoints of all open transactions, in any database | 400,000 | A doubt at once, and again until `restart_lsn` has passed them |

A transaction that is read again before delivery starts is not printed if the layouts' snapshot shows that it has ended. Otherwise it
is streamed, and aborted if its commit turns out to lie before the start.

**New layouts were taken without a handover,** until the decoder came to [follow the catalogs](wal-catalogs.md). At a commit that may have changed the layouts, the decoder stops and asks for new ones.
They come from the present catalogs, so they may include later changes too. Three ways to deal with that were considered, and only the
last was built:

- Read the catalogs as of the commit. Only logical decoding has such snapshots.
- Scan the WAL up to the new snapshot on a second connection. That adds a connection to every `TRUNCATE`.
- Go on decoding, but withhold the output until the WAL reaches the new snapshot. A schema change on the way is a doubt only if it
  concerns a table or a file that was written in between.

`TRUNCATE`, `VACUUM FULL`, `ADD COLUMN` and a new partition pass this way. A transaction that both alters a table and writes to it
does not, and that includes `TRUNCATE` followed by `INSERT`: its rows were read before their layout could be known.

## What went wrong

- **The page magic of 19.** It was taken from the third beta's source. Release 19.0 has the next number, so the decoder refused all its
  WAL until the first comparison. Its format is known to fit only from the comparisons, not from its source.
- **Changes that the decoder never reads.** The first version assumed that every schema change shows in the WAL from `restart_lsn` on.
  One can begin before that LSN and commit after it; such a commit is now judged by its invalidations alone. One can also commit
  before it and still be invisible to the snapshot, while it waits for a synchronous standby. `StartPositionCheck` covers both.
- **Catalogs move.** Writes to a catalog are recognized by its file, which `VACUUM FULL pg_class` changes. The records that map a
  rewritten catalog's rows now count as a possible schema change.
- **Random DDL** showed needless handovers: `VACUUM FULL` logs TOAST chunks without their tuples, in a file that layouts from a moment
  later already know. `pgoutput` ignores those, and now so does the decoder.
- **The fuzzer** found that a logical message with a zero byte inside its prefix came out malformed.

## Evidence

`WalDecoderTest` passes on 15.14, 16.16, 17.12, 18.1 and 19.0. So did its two random tests on each of them with three more seeds and 3,000
transactions a test: 90,000 in all, less those that rolled back or fell into a handover.

Fourteen faults were planted in the decoder by hand, one at a time, and each failed a test. Among them: no check of the database, a
rollback that spares child savepoints, an `ON CONFLICT` row sent before its confirmation, TOAST chunks dropped after the first page of a
`COPY`, the commit time of a replication origin ignored, and later schema changes not checked against withheld output.

One thread, with the WAL in memory, on a busy machine (PostgreSQL 18, JDK 17, five passes each):

| WAL | Bytes a row | Thousand rows a second |
|---|---|---|
| 250,000 transfers of two updates and two inserts | 179 | 595, 775, 965 (from a cold JVM), 1,837, 1,740 |
| One transaction of 2 million inserts, streamed | 170 | 2,033, 1,391, 1,377, 1,395, 1,392 |
