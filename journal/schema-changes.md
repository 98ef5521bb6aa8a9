# Schema changes are barriers in the channels

How schema changes are detected and classified has since been [redesigned](schema-tracking.md). This entry describes the first design.

## The problem
DDL must take effect at its own LSN, together with the rest of its transaction, on channels that are applied by different machines.
`pgoutput` does not report DDL: `ALTER COLUMN ... USING`, a volatile default and a renamed enum label change values without sending any row, and a new table is simply
absent. At first an event trigger only reported a digest of the catalog, and Tidemark stopped when that changed.

## Learning of a change
| Option | Verdict |
|---|---|
| `Relation` messages | They miss all four cases above. Kept as a safety check, which can only stop replication |
| Replay the command's text | It may be in a function, depend on `search_path`, or name objects that the replica does not have |
| The trigger sends the whole catalog | Two overlapping transactions do not see each other's changes, so the later commit would undo the earlier one |
| **The trigger describes the relations that the command has locked,** in a logical message | Chosen. The lock puts the descriptions of one table in order. A partition's description names its parent, since only the partition is locked |

The replica compares descriptions by column number, so it does not need to understand any command. If a change cannot be made by renaming, adding,
dropping or widening, the table is *closed* and then [resynced](resync.md). So every command ends in a correct result.

Three traps, each with a test:
- **A streamed logical message carries the id of the top-level transaction**, so the rollback of its savepoint is never reported. The rollback of rows in a
  published table would be, but other people's `FOR ALL TABLES` publications would send those rows to subscribers that lack the table. So the message names its own
  subtransaction, which the trigger finds in `pg_locks`.
- **Anyone may call `pg_logical_emit_message`**, and Tidemark's messages hold SQL that the replica runs. So they are signed with a secret.
  Deciding [where to keep it](#the-secret) took three tries.
- **Under `REPEATABLE READ` the trigger reads old catalogs.** `outdated.sql` notices that, and the table is closed.

The trigger also maintains the publication, so that no statement on the source fails because of it: it gives a table a replica identity, and before `SET UNLOGGED`
another trigger removes the table from the publication.

PostgreSQL does not say whether a table rewrite had a `USING` clause. The trigger looks for the word in the statement, and assumes that it is there when it cannot see the text.

### The secret
| Where | Verdict |
|---|---|
| A sequence | Tried first. It made `pg_dump` fail for every ordinary user |
| A user mapping | Tried second. `pg_read_all_data` reads every catalog. The secret also appeared in each message, where any reader of the WAL could see it, and on the replica |
| A table with row security; or no secret, with rows of a table in place of messages | Other people's `FOR ALL TABLES` publishes the table, and their subscribers stop. A backup role often has `BYPASSRLS` |
| A file of our own | Standbys that exist already would lack it after a failover |
| **Derived from the nonce in `pg_control`** | Chosen then, and [later replaced](hosted-sources.md). No role reads it without access to the files, and every standby has it. It rests on that file's layout, the same at its end from 15 to 18, so the installation checks that the bytes look random |

The secret now leaves the source only for capture's memory: a message carries a keyed hash of its text and its transaction's id.

## Renames that take no lock on a table
A schema, a type and an enum label can be renamed without locking the tables that use them, and the renaming transaction cannot even see a table that another open transaction
has created. Such a new table stayed under the schema's old name on the replica, and its rows with the old label stalled the replica permanently.

| Option | Verdict |
|---|---|
| Have the trigger make the two transactions wait for each other | It can deadlock, and so fail the source's statements |
| Compare the described type with the one in Tidemark's catalog | Misses a type that the catalog has just removed, or never had |
| **Each message includes its snapshot, and Tidemark's catalog records the last transactions that renamed something** | Chosen. If a message's snapshot did not see one of them, its types are not trusted: a table to which it adds a type is closed |

Schemas are identified by OID, so the table gets the new name at once, in either order of the commits. Correcting the name only by a resync would be too
late: if the name has been given to another table meanwhile, the change at the barrier fails. `SchemaChangeRacesTest` tests both orders.

## Making the change
| Option | Verdict |
|---|---|
| Storage that only ever grows, with a column for each type that a column has had; no waiting | Readers, indexes and promotion would all need a mapping, for ever |
| The gate runs the DDL between two LSNs | One transaction can have rows from both before and after the DDL |
| **A barrier, sent as a change in every channel** | Chosen. A channel's position can already lie inside a part, and channels already wait for each other when a key update moves a row |

All channels of a copy stop at the barrier. One of them runs the DDL, in the transaction that advances its position, and then all continue. The simulation tests this with
`TRUNCATE`, and catches a change that is made before all channels have arrived.

**Nothing is destroyed before the change is published.** If the queues are lost, a promotion must go *back* across a barrier whose transaction is half
applied. So dropped tables and types are moved to a separate schema, a dropped column is renamed and still copied to the undo table, and each
barrier stores a script that reverses it.

**TRUNCATE** of a table of up to 8 MB moves the rows to the undo table, which needs no lock and keeps old snapshots correct. A larger table gets new storage, and
readers with old snapshots are refused.

**Heads** hold no rows, so they go straight to the schema as of the LSN that they publish. The name of a shard's view includes a digest of its columns,
and until the head has switched, the view under the old name raises 40001.

## Measured
The times run from the return of the commit until a row that the same transaction wrote to another table can be read; 40 channels, one server, 16 cores, an otherwise
idle source ([`Measure.java`](experiments/revisions/Measure.java), one run). Every table waits this long.

| | Median of 30 | Worst |
|---|---|---|
| No schema change | 11 ms | 21 ms |
| `ADD COLUMN`, `DROP COLUMN` on 5 million rows | 97, 89 ms | 186, 114 ms |
| `CREATE TABLE`; a small `TRUNCATE` | 73; 49 ms | 94; 60 ms |
| `int` to `bigint` on 5 million rows, once | | **12.3 s** |

On the source, on an overloaded machine, `ADD COLUMN` among 2,000 tables took about 20 ms against 0.2 without the trigger. The replica
took 26 s for 66 such commands: each barrier read and wrote the whole catalog, [which it no longer does](following-ddl.md).

## What went wrong
- We first switched the views at each barrier, reasoning that a reader could not tell. `SchemaChangesUnderLoadTest` could: between renaming
  a column and adding its replacement, it got "column does not exist". Now the views keep their old names and refuse reads, and a final
  barrier shows the result of the whole transaction.
- A prepared statement kept the OID of a type that a barrier had recreated, and failed with "target type is not an array". PostgreSQL does
  not track that dependency, so apply connections now discard their plans.
- A change of key from `int` to `text` counted as a widening, though its rows hash to other shards. Look-ups by key missed them.
- The secret could be read with `debug_print_plan`, until the triggers were made to send the client nothing.
- `SchemaChangesUnderLoadTest` also showed that key updates with an unchanged TOAST value go one after another across channels, at about 100 a second on a
  busy machine.
- `DETACH PARTITION CONCURRENTLY` hides the partition in a first transaction that fires no event at its end, so the replica's parent went
  on showing it. The trigger at the command's start now closes the parent, which is then described without it.
- The clean-up after a schema change removed a column that had been set aside, and replaced the table's apply function, in one transaction. A worker that was already in the old function, waiting
  for the clean-up's lock, failed and had to retry. The function is now replaced one clean-up pass before the column is removed.
- A barrier waits for its locks 400 ms at a time, but autovacuum cancels itself only for a waiter of a second. So a barrier waited
  for as long as a vacuum took. After a failed try it now first waits for the kind of lock that vacuum holds, which blocks nobody else.

## Left as it is
- Widening with a rewrite (`int` to `bigint`), and any change to the columns of a keyless table, hold all channels while the replica
  rewrites or indexes that table.

## What a command costs the source
Among 2,000 tables, `ADD COLUMN` took 155 ms (0.2 ms without Tidemark), since each query in the trigger first computed the whole
set of replicated tables. Checking each relation by itself reduced that to about 20 ms. Among 20 and 180 tables, where each command also writes out the definitions for promotion,
it took 30 to 40 ms before that change. All figures are from PostgreSQL 18, on a machine that was busy with other work.
