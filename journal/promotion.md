# Promotion

How it became quick is in [quick-promotion](quick-promotion.md). Unique indexes are no longer built, and the figures below are from before.

## The problem
When a promotion is needed, the source, the queues and the process that runs the promotion may all be lost, and the tables are too large to read in a minute.
So everything that promotion needs has to be on the replica already, and everything that it does has to be a change to the system catalogs.

## The choices
**Promotion depends only on the replica.** Draining the source and the queues is an optional first stage. After it, the copies are fenced and the final LSN is computed from them. That decision, and
then the whole list of SQL steps, are stored on the servers. Each step commits together with the record that it is done. So running the command again needs no configuration and makes no second
decision, and there is one code path for all three kinds of promotion. The alternative was one large transaction, but that runs out of locks at some hundreds of
tables, and cannot span shards. Between steps, a trigger refuses writes.

**To fence a copy,** promotion sets a row that every Tidemark session already checks to null, guards it with a trigger, and then terminates all earlier sessions. Renaming Tidemark's
schema would stop even code that checks nothing, but would give the heads' readers an error that they do not retry.

**Rewinding to the final LSN** probes the key's index for each row in the undo tables and in the list of inserted keys. The only addition to the apply path for this is one
undo row for a key that is deleted and inserted again by two transactions of one batch (see below); its cost was not measured.

**No scan for constraints.** PostgreSQL skips the scan for `SET NOT NULL` and `ATTACH PARTITION` if a valid check implies the fact. So the check is added
`NOT VALID` and marked valid in `pg_constraint`: the source has checked these very rows. That one update is the only write to a catalog that changes anything, and it needs a
superuser. Keeping the constraints on the storage all along would need the source's functions on the replica, and a constraint that the replica judged differently
would stop apply. Unique indexes and foreign keys are really built and validated, which also tests the replica.

**Definitions** (defaults, constraints, views and so on) are [read over a separate connection](definitions-from-outside.md), and [created with their owners' privileges](other-peoples-code.md).

**One promotion at a time.** A session claims a database by its `application_name`. It was an advisory lock, which any reader could hold.

**Sequences** are not sent by logical decoding, but they do write WAL *records*: at least 96 bytes for every 32 values plus the sequence's cache. So the amount of WAL between Tidemark's last reading of a sequence and the final
LSN bounds how far it can have advanced, in cases where no index shows that. Writing the readings into the WAL would make an idle source write. What goes beyond that bound [is marked in the stream](sequences.md).

**Shards** stay shards, behind a head that becomes writable. Gathering them into one server takes time in proportion to the rows, and can be done afterwards
through that head. `postgres_fdw` does not move an updated row between partitions, so each shard checks the hash of its rows.

## Measured
Single runs of PostgreSQL 15 to 18 (the last row: 18 to 15), with 128 MB of shared buffers, on 14 cores of a machine whose load average was 70 to 160.

| | Until writable | Unique index | Foreign key |
|---|---|---|---|
| 30 million rows, planned, idle source | 0.3 s drain, 0.9 s conversion | 11.1 s | 6.7 s |
| The same, replica alone, 100,000 scattered updates to take back | 19.8 s from the command's start | 13.2 s | 7.0 s |
| The same, with 100,000 inserts as well | 38.8 s from the command's start | 31.0 s | 8.0 s |
| 1,000 empty tables, each with a serial key, an index, a default and a check | 28.1 s conversion | | |

In the second and third runs, most of the time went into undoing rows, and the command was killed while it built the index and then run again. The row count and a sum then
equalled the source's from before the changes. So a channel that has been stalled for long makes promotion slow; `apply.skew` bounds that.

## What went wrong
- The replica's tables did not record every row that was written above an LSN. A delete at one LSN and an insert at a later one, in one batch, became an update whose undo row ended at the
  first LSN. We found this by reading the code. Apply now also leaves an empty version at the second LSN.
- For a keyless table the list of inserted keys holds whole rows, which no longer match the table once a change to its columns has been undone. Such a table is scanned instead.
- A reader's old snapshot sees the table of current rows as it was before the rewind, and once that table has replaced the view, nothing hides those rows. So sessions with old snapshots are terminated, and
  shards refuse all heads from the time of the decision.
- A thousand tables took 403 s. The driver prepared every script on the server, and PostgreSQL looks at all kept plans on each DDL command.
- A promoted site was treated as one that was cut off, and so it held up a table's resync for the other sites.
