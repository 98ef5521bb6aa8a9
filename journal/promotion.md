# Promotion

## The problem
On the day it is needed, the source, the queues and the process that does it may all be gone, and the tables are too large to read in a minute.
So all that promotion needs has to be on the replica already, and all that it does has to be a change to the catalog.

## The choices
**The replica is the only witness.** The drain is an optional first stage. After it the final LSN is computed from the fenced copies, and the decision and
then the whole list of SQL steps are stored in the servers. A step commits with its own tick. So a repeat needs no configuration and makes no second
decision, and there is one path for all three kinds of promotion. One large transaction was the alternative: it runs out of locks at some hundreds of
tables, and cannot span shards. Between steps, a trigger refuses writes.

**The fence** is a row that every session already checks, made null and guarded by a trigger, and then the end of all earlier sessions. Renaming Tidemark's
schema would stop even code that checks nothing, but would give heads' readers an error that they do not retry.

**Going back** probes the key's index for each row in the undo tables and in the list of inserted keys. Nothing was added to the apply path for it but one
undo row for a key that is deleted and inserted again by two transactions of one batch (see below); its cost was not measured.

**No scan for constraints.** PostgreSQL skips the scan for `SET NOT NULL` and `ATTACH PARTITION` if a valid check implies the fact. So the check is added
`NOT VALID` and marked valid in `pg_constraint`: the source has checked these very rows. That one update is the only write to a catalog that changes anything, and it needs a
superuser. Keeping the constraints on the storage all along would need the source's functions on the replica, and a constraint that the replica judged differently
would stop apply. Unique indexes and foreign keys are really built and validated, which also tests the replica.

**Definitions** are [read from outside](definitions-from-outside.md), and [made as their owners](other-peoples-code.md).

**One promotion at a time.** A session claims a database by its `application_name`. It was an advisory lock, which any reader could hold.

**Sequences** are not in the log, but their *records* are: at least 96 bytes for 32 values and a cache. So the log between the last reading and the final
LSN bounds how far one can have moved, where no index can tell. Putting the readings into the log would make an idle source write.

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

In the second and third, most of the time went into taking rows back, and the command was killed during the index and run again. The count and a sum then
equalled the source's from before the changes. So a channel that has been stalled for long makes promotion slow; `apply.skew` bounds that.

## What went wrong
- The layout did not name every row above an LSN. A delete at one LSN and an insert at a later one, in one batch, became an update whose undo row ended at the
  first. Found by reading; it now leaves an empty version at the second.
- A keyless table's inserted keys are whole rows, which fit no longer once a change to its columns has been taken back. Such a table is scanned.
- A reader's old snapshot sees the table of current rows as it was before the rewind, and after the swap no view hides that. So old snapshots are ended, and
  shards refuse all heads from the decision on.
- A thousand tables took 403 s. The driver prepared every script on the server, and PostgreSQL looks at all kept plans on each DDL command.
- A promoted site counted as one that was cut off, and so held up the copying of a table for the others.
