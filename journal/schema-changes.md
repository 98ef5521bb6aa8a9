# Schema changes are barriers in the channels

How changes are learned of and judged has since been [redesigned](schema-tracking.md). This entry tells of the first design.

## The problem
DDL must take effect at its own LSN, together with the rest of its transaction, on channels that are applied by different machines.
`pgoutput` says nothing of it: `USING`, a volatile default and a renamed enum label change values in silence, and a new table is simply
absent. At first an event trigger only reported a digest of the catalog, and Tidemark stopped when that differed.

## Learning of a change
| Option | Verdict |
|---|---|
| `Relation` messages | They miss all four cases above. Kept as a second line, which can only stop |
| Replay the command's text | It may be in a function, depend on `search_path`, or name things that the replica has not |
| The trigger sends the whole catalog | Two overlapping transactions do not see each other, so the later commit takes the earlier one back |
| **The trigger describes the relations that the command has locked** | Chosen. The lock orders the descriptions of one table; a partition says whose member it is, since only it is locked |

The replica compares descriptions by column number, so it needs to know no command. Whatever it cannot get to by renaming, adding,
dropping or widening *closes* the table, which is then [copied again](resync.md). That gives every command a right answer.

Three traps, each with a test:
- **A streamed message carries the id of the whole transaction**, so the rollback of its savepoint is never reported. Rows in a
  published table would be, but other people's `FOR ALL TABLES` would send them to subscribers that lack it. The notice names its own
  savepoint, which it finds in `pg_locks`.
- **Anyone may call `pg_logical_emit_message`**, and a notice holds SQL for the replica. Notices are signed with a secret.
  [Where that is kept](#the-secret) took three tries.
- **Under `REPEATABLE READ` the trigger reads old catalogs.** `outdated.sql` notices that, and the table is closed.

The trigger also keeps the publication in step, so that no statement fails: it gives a table a replica identity, and before `SET UNLOGGED`
another trigger takes the table out.

A rewrite does not say whether it had `USING`. The trigger looks for the word in the statement, and assumes it when it cannot see the text.

### The secret
| Where | Verdict |
|---|---|
| A sequence | Tried first. It made `pg_dump` fail for every ordinary user |
| A user mapping | Tried second. `pg_read_all_data` reads every catalog. The secret also stood in each notice, for any reader of the log to see, and on the replica |
| A table with row security; or no secret, and notices as rows of a table | Other people's `FOR ALL TABLES` publishes it, and their subscribers stop. A backup role often has `BYPASSRLS` |
| A file of our own | Standbys that exist already would lack it after a failover |
| **Derived from the nonce in `pg_control`** | Chosen then, and [later replaced](hosted-sources.md). No role reads it without access to the files, and every standby has it. It rests on that file's layout, the same at its end from 15 to 18, so the installation checks that the bytes look random |

The secret now never leaves the source but for capture's memory: a notice carries a keyed hash of its text and its transaction's id.

## Renames that take no lock on a table
A schema, a type and an enum label are renamed without locking the tables that use them, and an open transaction's new table cannot
even be seen. The new table stayed under the schema's old name, and its rows with the old label held the replica for good.

| Option | Verdict |
|---|---|
| Have the trigger make the two transactions wait for each other | It can deadlock, and so fail the source's statements |
| Compare the described type with the one in the catalog | Misses a type that the catalog has just thrown out, or never had |
| **Each notice has its snapshot; the catalog has the last transactions that renamed** | Chosen. A notice that missed one is not believed about types: a table to which it brings one is closed |

Schemas are known by OID, so either order of the commits gives the new name at once. A name mended only by copying would come too
late: if it has been given to another table meanwhile, the barrier cannot pass. `RevisionRacesTest` plays both orders.

## Making the change
| Option | Verdict |
|---|---|
| Storage that only ever grows, with a column for each type that a column has had; no waiting | Readers, indexes and promotion would all need a mapping, for ever |
| The gate runs the DDL between two LSNs | A transaction can have rows of both shapes |
| **A barrier, as a change in every channel** | Chosen. A position can already lie inside a part, and waiting is what a handover does |

All channels of a copy meet, one runs the DDL in the transaction that moves its position, and all go on. The simulation plays this with
`TRUNCATE`, and catches a revision that is made before all have arrived.

**Nothing is destroyed before it is published.** With the queues lost, a promotion must go *back* over a barrier whose transaction is half
applied. So dropped tables and types move to a schema of their own, a dropped column is renamed and still carried into undo, and each
barrier stores the script that takes it back.

**TRUNCATE** deletes into undo up to 8 MB, which needs no lock and keeps old snapshots right. Above that the table gets new storage, and
old snapshots are refused.

**Heads** hold no rows, so they jump straight to the catalog of the LSN that they publish. A shard's view has its columns' digest in its
name, and the old name refuses with 40001 until then.

## Measured
From the commit's return until another table's row in the same transaction can be read; 40 channels, one server, 16 cores, an otherwise
idle source ([`Measure.java`](experiments/revisions/Measure.java), one run). Every table waits this long.

| | Median of 30 | Worst |
|---|---|---|
| No revision | 11 ms | 21 ms |
| `ADD COLUMN`, `DROP COLUMN` on 5 million rows | 97, 89 ms | 186, 114 ms |
| `CREATE TABLE`; a small `TRUNCATE` | 73; 49 ms | 94; 60 ms |
| `int` to `bigint` on 5 million rows, once | | **12.3 s** |

On the source, on an overloaded machine, `ADD COLUMN` among 2,000 tables took about 20 ms against 0.2 without the trigger. The replica
took 26 s for 66 such commands: each barrier read and wrote the whole catalog, [which it no longer does](following-ddl.md).

## What went wrong
- We first switched the views at each barrier, reasoning that a reader could not tell. `RevisionsUnderLoadTest` could: between the rename
  of a column and the addition of its successor, it got "column does not exist". Views now refuse under their old names, and a last
  barrier shows the transaction's result.
- A prepared statement kept the OID of a type that a barrier had made anew, and failed with "target type is not an array". PostgreSQL does
  not track that; lanes now discard their plans.
- A change of key from `int` to `text` counted as a widening, though its rows hash to other shards. Look-ups by key missed them.
- The secret could be read with `debug_print_plan`, until the triggers were made to send the client nothing.
- `RevisionsUnderLoadTest` also showed that key updates with an unchanged TOAST value go one after another across channels, at about 100 a second on a
  busy machine.
- `DETACH PARTITION CONCURRENTLY` hides the partition in a first transaction that fires no event at its end, so the replica's parent went
  on showing it. The trigger at the command's start now closes the parent, which is then described without it.
- The sweep dropped a parked column and replaced the table's function in one transaction. A worker that was already in the old function, waiting
  for the sweep's lock, failed and tried again. The function now goes one sweep ahead of the column.
- A barrier waits for its locks 400 ms at a time, and autovacuum yields only to a wait of a second. So a barrier stood behind a vacuum
  for as long as that took. After a failed try it now waits for the vacuum's own lock, which holds up nobody else.

## Left as it is
- Widening with a rewrite (`int` to `bigint`), and any change to the columns of a keyless table, hold all channels while the replica
  rewrites or indexes that table.

## What a command costs the source
Among 2,000 tables, `ADD COLUMN` took 155 ms (0.2 ms without Tidemark), since each query in the trigger first worked out the whole
selection. Judging each relation by itself made that about 20 ms. Among 20 and 180 tables, where each command also prints the definitions,
it took 30 to 40 ms before that change. All on PostgreSQL 18, on a machine that was busy with other work.
