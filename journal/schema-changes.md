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

## Details that the manual leaves out

### How Tidemark judges a change

An event trigger writes the state of the tables that a command touched into the WAL. Tidemark compares that with the state before,
and keeps a table's rows only if the catalogs prove them unchanged. So some tables are resynced unnecessarily:
- one that is altered within a second or so of its `TRUNCATE`, `VACUUM FULL` or `CLUSTER`, or in the same transaction;
- one that gets its first `VACUUM FULL` after a column was added with a default, if that default has been dropped since;
- one that is altered in a `REPEATABLE READ` or `SERIALIZABLE` transaction whose snapshot has missed other DDL or a `GRANT` on it, even one that was rolled back;
- one with a column of `regclass` or another OID alias type, when
  another object is dropped or altered;
- one that gets a column of your own type while another transaction alters or drops a type or renames a schema;
- the first that gets a column of some table's or view's row type.

### What it does to the source

Inside your transactions Tidemark adds a new table to one of its 33 publications, and sets a
replica identity where a published table would lack one. It takes a publication that no other
transaction holds, and keeps your own event triggers from firing for those commands. Whatever it cannot do immediately, it does
later on its own connection, and the table is closed until then. That happens when more than 32 open transactions create tables, when a key is dropped before PostgreSQL 18,
and, before PostgreSQL 17, when there is an event trigger that is enabled `ALWAYS`.

In two corner cases a command would otherwise have to wait or fail, so Tidemark's functions, if they belong to a superuser, write
the system catalog rows directly. The first is setting a replica identity when there is such an `ALWAYS` trigger, or on a
partition that is being detached. The second is removing a table from a publication that another transaction has locked. Without a
superuser, the first fires the trigger, and the second waits.

The initial sync, a resync and `verify` lock a table (`ACCESS SHARE`) for one piece of 32 MB at a time. A statement that needs a
conflicting lock, such as `ALTER TABLE` or `TRUNCATE`, waits for them about 0.3 s at most. Then a loop that runs on the source
itself ends the reading session, also if Tidemark is frozen or cut off, and Tidemark reads the rest of the piece afterwards. That
loop shows as a long `DO` statement of the session `tidemark snapshot`. `CREATE INDEX CONCURRENTLY` waits for a running sync's
snapshot, as it does for `pg_dump`'s. That ends after ten seconds in which no rows were read, or one if Tidemark has stopped responding.

The trigger also prints the definitions of the objects that a statement has changed. It waits for no lock on other tables, and keeps none.
A DDL statement takes 5 to 15 ms longer on a busy machine, the first of a session 150 ms, and one that alters 1,000 partitions 1.5 s; see [the measurements](definitions-with-the-commit.md#what-it-costs).

A database that is restored from a dump of the source has the triggers but no slot. There they publish nothing and write nothing into the WAL.
`tidemark destroy --source URI --slot NAME` removes them.

### Readers of the layout `versions`

A transaction whose snapshot is older than the change gets 40001 when it reads that table. After the `TRUNCATE` of a table up to 8 MB it
simply sees the old rows. A name or a column that is gone is gone for it too, as on the source.
A single server goes on answering when partitions come and go. It also does after a transaction whose only change to the table is one statement that adds columns of built-in types, unless the query uses one of those,
or the table has row security or column grants.

A replica that is behind applies the schema changes of up to 64 tables in one transaction. Readers of those tables wait for it,
some tenths of a second.

A reader that has already read the table holds a lock on it. The change, and with it the consistent LSN, waits for `apply.evict-after`
(5 s) for each source transaction, on the copies and the head together. Then every session in its way is ended (57P01), while new readers queue behind the change. For that Tidemark's role needs `pg_signal_backend`.
Attaching or detaching a partition on a single server waits for no reader of the parent.
A vacuum to prevent wraparound is ended too, if the role is a superuser or in `pg_signal_autovacuum_worker` (PostgreSQL 18).
If a session may not be ended, `status` names it. A site that waits for closed tables waits for that session too. One that does not goes on: after three times that wait, a single server closes the tables that it has locked, and resyncs them when it is gone.
A table's drop or rename [waits for it](bugs/superusers-session-holds-up-a-drop-or-rename.md).

A type that is altered or renamed, other than by `ADD VALUE`, gets another OID. A prepared statement would keep the old one, so **every reader's session is ended** (57P01) when a column gets another type that is not built in.
That includes the end of a first sync or a rebuild, if a table has such a type.

`SELECT ... FOR SHARE` and `FOR UPDATE` are refused, as on a standby.

### Many tables at once

A statement that changes many tables, such as `ADD COLUMN` on a table with 1,000 partitions, needs more locks on the replica than one
transaction may take. So each server makes it in steps that use about a third of its lock table, and the tables concerned raise 40001 until the last.

A promotion that has to take such a change back still takes one transaction. If it says "out of shared memory", raise `max_locks_per_transaction` on that server.

### What holds the replica

In these cases the consistent LSN stops just before the transaction, and `status` says why.

| Cause | How to go on |
|---|---|
| Someone dropped one of Tidemark's publications or event triggers, or changed what a publication publishes | `tidemark resync --all` |
| A failure that is not specific to one table: a full disk, or an event trigger on the replica that refuses all DDL | Fix that on the replica. Tidemark goes on by itself |
| An open transaction on the source has altered a composite type, or locked a table whose row type is a column's, while such a value is still to be decoded. PostgreSQL's walsender waits for that lock, and sends nothing meanwhile. If `CREATE INDEX CONCURRENTLY` comes to wait for its snapshot, capture ends it and starts another, as it does after 3 s with one that waits for a throttled capture | End that transaction. `status` gives its pid |

### Known gaps

- A DDL statement costs the replica more than the source, and all tables wait meanwhile. The replica applies some 140 a second
  when they come with no rows between them, and [makes them in groups](ddl-in-groups.md). Drops and renames of tables,
  changes of types, and all DDL while a table is in quarantine are made one by one, at some 30 a second.
- PostgreSQL refuses `SET UNLOGGED` for a published table, and 18 refuses `SET EXPRESSION` for its virtual columns. So a trigger unpublishes the
  table when the command starts, where it has only the command's text to go by. These two still fail if the table's name is written with
  Unicode escapes. In a `REPEATABLE READ` or `SERIALIZABLE` transaction,
  `SET EXPRESSION` also fails on a child that is newer than the snapshot, if the transaction has altered that child before. Among several commands in an SQL function, in one `EXECUTE`, or in a query string with a `ROLLBACK`, the table is locked
  from the first `ALTER TABLE` among them.
- `DROP INDEX CONCURRENTLY` of the index that is a table's replica identity waits until Tidemark has unpublished the table.
  If Tidemark does not answer in ten seconds, the command is refused with 55000: leave out `CONCURRENTLY`.
