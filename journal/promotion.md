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

## Details that the manual leaves out

### The three commands

`tidemark promote` turns the replica into an ordinary writable database. There is no way back; a switchover has one.

| Situation | Command | Ends at |
|---|---|---|
| Planned | `tidemark promote` | The source's last commit |
| The source is gone | `tidemark promote --source-lost` | The gate: the highest LSN up to which the queues hold every transaction completely. With keepers, the last commit that the source has acknowledged |
| Only the replica's machines are left | `tidemark promote --source-lost --replica URI` | The highest LSN that every channel has applied |

The first two commands find the replicator by `--data-dir` or `--config`, and with several sites need `--site NAME`. If a node's
data directory is on this machine and the node is not running, the command runs it for as long as the drain takes; start nodes on
other machines yourself. If no bookie has a data directory here or answers anywhere, `--source-lost` says so and goes on without
the queues. If there are queues but the command makes no progress for 40 s, it fails and changes nothing. For shards, `URI` is a
head, which knows one copy of each shard. **A restored backup of a head still points at the original's copies**, so for a drill first
point its foreign servers at the restored ones (`ALTER SERVER tidemark_0 OPTIONS (SET host '...')`). The command lists the servers before it asks,
and refuses while a running Tidemark feeds those copies but not that head, or if another copy shows, in its present or former state, that the head may have been replaced,
or has been promoted with all its commits. It fences only those servers, and leaves word on the head's other copies that answer. A node that finds such word, or any server promoted, **even one spare copy**, closes that site's heads
until every fenced server answers as emptied or leaves the file. With one site it then ends. With others, the site's remaining copies [keep old row versions](bugs/spare-copy-of-a-promoted-site-keeps-old-versions.md) meanwhile.
A copy knows no other server, so `URI` may be the copy of an only shard only with `--others-stopped`, your word that the site's heads and other copies are stopped or lost.
`--source-lost` needs that word too if a head and a copy of every shard do not answer; with `--replica`, if as many other copies as there are shards do not. Nothing can check it: **keep those servers off until they are emptied,** or they answer without the promoted database's writes.
During a refill, `--replica` [asks no other copy](bugs/a-promotion-during-a-refill-asks-no-other-copies.md).

If another site answers and has been promoted with every commit that this one has, the second command refuses; of two that run at once, one waits for the other's final LSN. The third asks no other site.

The command asks for confirmation first, unless given `--yes`. **If it is interrupted, run it again**: from step 2 below onward it
needs only the site's servers, and all that it has chosen. If a chosen copy is lost for good, `--source-lost --others-stopped` promotes its peer, without what the lost one took as writes; keep that one off. Once another shard has been rewound, the peer must have reached the final LSN, with no closed table. Run after it has finished, it prints the same report, and tries again what was left out.

### What it does

1. **Drain.** A planned promotion first checks that this is the source that Tidemark follows, and catches up while that is still
   writing. Then it stops the source, and applies the rest.
2. **Fence.** Tidemark's sessions on the site are ended, and new ones refused. Its processes end with exit code 2 and "has been promoted",
   also those that wake or are started later. If there are other sites, they go on feeding those.
3. **Decide** on the final LSN. It is never below what a head that answers has published. Where the command cannot be sure of
   that, as for a replica or head that was restarted and has no replicated queues to check against, it says so.
4. **Undo** the rows and the schema changes above that LSN.
5. **Convert.** The storage table that holds each table's current rows takes the place of its view, and gets the source's
   definitions, on as many sessions as the replica's `max_parallel_workers`. No row is written, and no large table is read.
6. **Afterwards**, with its own progress display and timing: building the indexes that the
   replica lacked, validating foreign keys and constraints that may be out of date, and filling
   materialized views.

On real tables, step 4 has nothing to undo, and step 5 leaves each table where it is.

A table takes writes after step 5, unless it waits for an exclusion constraint or for a unique index that has to be built, or has a foreign key to one: until then
writes fail with 40001. In a planned promotion they go on failing while a unique index, check or foreign key of the table could not be made, until it is made or accepted. Foreign keys are enforced before they are validated. A step that runs a user's code and takes long is put off until the other tables are open; its own stays closed meanwhile. Readers of tables get a right answer or a retryable error throughout; the source's views and functions are missing from step 4 until step 5 has made them again. A `SECURITY DEFINER` routine raises 40001 until it has its privileges; it runs as its caller meanwhile only if an index or constraint may need it, or Tidemark's role is no superuser. Readers
that hold up steps 2 to 5, or keep a snapshot from before step 4 for 0.3 s, or have used a cut-off or pin, are disconnected (57P01).

#### How long writes stop

Under the load of `core` on 32 cores, a planned promotion of the layout `versions` stops writes for 2 to 3 s with 500 tables, and for 5 s with 2,000.
On 500 real tables, a switchover stops them for 1.9 s, and `--source-lost` takes writes 4.3 s after the command starts, also amid a large transaction ([one run each](a-short-stop-on-real-tables.md#measured)). A table with hundreds of partitions adds several seconds.
Steps 2 to 5 take time for each definition and for each row that is undone, and not for the tables' size, unless shards are gathered
([figures](quick-promotion.md#measured)). The source has checked every row, so Tidemark marks constraints as valid, and the replica's indexes as unique. It has to read a table in these cases:

| Case | What is read |
|---|---|
| Tidemark's role on the replica is **not a superuser**, or tables were altered after the definitions were last read | Each table, for NOT NULL, checks, partition bounds and unique indexes other than the key |
| The replica may judge a partition's bound in another way: a key of text under another locale, a hash of an enum, a user's function | That partition |
| The replica may compare a unique index's keys in another way: a user's function or operator class, an array or a composite, a nondeterministic collation, an expression on text under another locale. Or the table has a column that is kept as text | That table, to build the index |
| A large transaction was open at the final LSN; a key was redefined above it, or the columns of a keyless table were | Those tables |

### What the database has

Tables under their own names, **partitioned and inherited as on the source**; defaults, identity columns, NOT NULL, checks, keys, exclusion
constraints and indexes; views, materialized views, functions, procedures, aggregates, triggers, rules, policies, types, domains, extensions, sequences,
statistics objects, comments, owners, grants with their grantors, default privileges, and the database's connection limit and `default_transaction_read_only`. **If you set that only to stop the source's writers, reset it afterwards.** If Tidemark's role cannot act as a grantor, the owner makes that grant, which a planned promotion refuses until it is accepted. A release below 17 gets no `MAINTAIN`. After `--source-lost`, unlogged tables are empty and there are no large objects. Grants that were made on the replica's views pass to the tables, and views
that were built on them keep working for those who may read the tables.

Indexes, checks, partition keys and materialized views are computed under the source's settings, such as its time zone, but `DateStyle` applies only to a refresh. A function's body finds names by the source's search path.
PostgreSQL 17 and newer allow that in no index or refresh, so there such a function needs `SET search_path`.

Whatever cannot be made is listed with its reason, such as a grant to a role that the replica lacks, or a view on a table that was not replicated.
**Create the source's roles beforehand.** An owner that is missing is made as a role that cannot log in and has no other rights. Objects are
made as their owners; if Tidemark's user cannot act as one, users' functions and views are left out until it can.
What a superuser owned stays Tidemark's if it cannot be handed over; a `SECURITY DEFINER` function then runs with its caller's rights, and is listed.

What needs something that was left out is left out too. In particular, **a table gets no grants while it lacks its row security, a trigger or a rule,**
and neither do its parents and the views on it. Only the readers of a table without row security or grants on columns keep `SELECT` throughout. Remove the cause, and run `promote` again.

**Names.** The promotion is refused, before the fence, while an ordinary role of the replica holds the name of an object that it does not own on the source.
For a former state that is known only later, and the source's object is listed instead.
Otherwise **the source's definition stands:** the replica's own view, materialized view, sequence, type or aggregate of that name, such as one that was copied by hand, is renamed to `replica_…`.
So is its function, unless that is the same as the source's. What was built on such an object follows it, its grants stay with it, and the report names it.
A table, an index or a range type keeps its name, as does what Tidemark's role may not rename. Then the source's object is listed as left out, with all that needs it.
A schema that holds objects of the replica's own is not handed to an ordinary role, which only gets `USAGE` and `CREATE` on it.
What those objects grant to `PUBLIC` is first narrowed to the roles that could use the schema.

**A partitioned table that cannot be made,** because its operator class is missing or a row lies outside its bound on the replica, is listed, and its partitions become plain
tables. A planned promotion tries that beforehand, and refuses with the source still writable. It cannot try a key that calls a user's function, and says so.

Privileges that the source has revoked stay revoked, from owners, on schemas, on catalogs and on languages too. A restrictive policy that cannot be made is replaced by one that lets no row pass.

- **Listed, never made:** the rows of extensions' tables, operators and their classes, casts, base types, conversions, languages, text search objects, foreign tables and
  servers, event triggers, publications, subscriptions, tablespaces, the database's grants and revocations, its settings for a role (but for `default_transaction_read_only`) or that change no answer (such as `work_mem`), rarer options of aggregates and ranges, comments on rules and the like, the disabling of a foreign key's triggers,
  and a definition above 4 MB. So are default privileges, and grants on what comes with PostgreSQL or an extension, if Tidemark's role on the source is no superuser. The command names them before it asks. Roles are not looked at.
- **A stored generated column** from a PostgreSQL 18 source is a plain column that a trigger keeps up, if it calls a user's code or Tidemark's role is no superuser. A planned promotion refuses for that. A virtual one needs 18; on an older server, your views raise 42703 for it.
  A table that has one before a stored column is copied on the replica before step 5, and its indexes are built afterwards, so that the columns keep their order.
- **A role's setting for all databases** becomes one here too, if the server has no other database. Otherwise it holds for this one, and the report names it.
- **A column** that was widened above the final LSN stays wide, and one that is replicated as
  `text` stays `text`.
- **A closed table** is waited for by a planned promotion, which fails, with the source still writable, if the table will not open by itself. With `--source-lost`, see below.

The status views are removed. `tidemark.fan_out` stays and runs its query once, and `wait_for_lsn` times out above the final LSN.
Your own objects on the replica all stay. They keep the source's types, and call its routines through functions `_tm_replaced_…`, until you make them again. What else they depend on stays too: a type from a
commit that was undone, or the row type of a table that was left out, moves to a schema `tidemark_retired_…`. If one needs schema
`tidemark_data`, the report names it. Schema `tidemark` stays, so that old Tidemark processes can tell that the database was
promoted. `tidemark.promotion` has the final LSN, which `tidemark.consistent_lsn()` also keeps returning unless `tidemark.as_of` is set, and
`tidemark.promotion_step` has every step with its time or its error. So that `pg_dump` works, both are granted to the database's owner, and to each owner or grantee that may read all other tables and sequences.

#### Tables that are missing

If a table is closed at the last commit that the site has received, `--source-lost` fences nothing. It names the tables,
shows the choice and exits with 1, also with `--yes`:

| Option | The result | Lost |
|---|---|---|
| `--at-last-whole` | Every table, as it was just before the closing. A site that waits has that state; one that has published past it does not | The later commits. No reader has seen them |
| `--without-table NAME`, for each | Every commit that was received | Those tables, and their parents |

A table that the site has never had whole has to be named in either case. A table whose resync was only requested is not missing: it gets the replica's earlier rows and
all changes since, which takes a copy of the table before any table opens. If those rows are damaged so that a change does not fit, that shows only after the fence, and `promote` then asks for the table's name.

A partitioned table has to be named too if the definitions lack the bound of one of its partitions. Those then become ordinary tables, with all their rows.

The last whole rows of a table that is left out become a table in schema `tidemark_retired_tables` (with a number added, if that name is taken), and the report
names that table and its LSN. They lack the changes above that LSN, so they do not get the table's own name; rename the table if you want them there. With shards, the primary gets them all
as of one LSN, or else each shard keeps its own part; one that is named `later_…` is of another. A column that the source dropped since is there as `dropped_column_N`, and one that it added may be there too.
What the resync had brought so far is in schema `tidemark`. Only Tidemark's role is granted either.

#### How old the definitions are

Rows, tables and columns come through the WAL, and are always those of the final LSN. A planned promotion reads everything else
from the source, once that has stopped writing. For `--source-lost`, each DDL command's commit carries the definitions that it has changed, so
**the database has the DDL up to the final LSN, and none above it.** They are added to the last full reading, which capture takes when a check
every 0.5 to 5 s (more rarely among thousands of tables) finds a change. Only that reading has what fires no event trigger, such as `REASSIGN OWNED` or a role's new name.

A command cannot always print all that it has changed: after `ALTER EXTENSION`, if a view that it affects has a table that is locked (unless it only grants or revokes), if it renames something
beside another transaction's DDL, if its transaction stays open beside over 256 other DDL commands, or for an object with over 5 MB of definitions. If the source is lost before the next reading, the replica knows that.
If only views are unknown, they are listed as left out. Otherwise the command exits with 1, **the source's grants are listed and not made**, and `SECURITY DEFINER` functions run
with their callers' rights. To have them, keep clients out, run `promote` again with `--accept-old-grants`, and repeat the missing DDL. Until then ordinary roles' objects belong to roles
`tidemark_stand_in_…`; if Tidemark's role is no superuser, they stay its own, and those roles' functions, views and rules wait too.

| The report | Means |
|---|---|
| `definitions_proven` is true | The catalogs were seen unchanged from before the final LSN until after it |
| A time and an LSN at which they were "last seen" | They have all later DDL that fired an event trigger. This is usual if the source was lost under load |
| "THEY ARE OUT OF DATE" | Some DDL at or below the final LSN could not be printed. Repeat the last DDL before you let clients in |
| "Read above the final LSN" | No earlier reading would do, as just after the initial sync. They may include DDL that the rows do not |

Unless they are proven, the report begins with a warning, and:

- Checks and NOT NULL hold for new rows at once, and are validated after the tables have opened. If rows break one, it is listed: such a check stays `NOT VALID`,
  and the table's columns outside its key stay nullable.
- Tables that differ from their definitions are named. One that has another name, or a column of another name, gets none of them, and is listed.

#### Sequences

In a planned promotion, each sequence is set exactly where the source's was, and the promotion is refused if Tidemark's role may not read one.

After `--source-lost`, a sequence gives no value that a promoted row holds, unless it cycles or the source had set it back. It goes on beyond the furthest of:

- the last reading, which capture takes every second, or more rarely;
- any `setval` before a promoted commit, since capture looks at the sequences before it passes a commit on;
- the values in its columns, where an index or a small table shows them.

To that it adds 1,000 steps and ten seconds at its last rate. If the final LSN is above the reading, it also adds 90,000 steps and all that the WAL in between could account for. The margin is at most a tenth of the
remaining range, or of a cycle; the report names a sequence for which it was cut short.

**A sequence whose position is not known refuses `nextval`** (2200H) until you set it. The report prints the statement.

| It is not known if | Beforehand |
|---|---|
| Tidemark's role may not read it, as for one that was made after `tidemark grants` | `check` and the status warn. Grant `SELECT` on it, and use `ALTER DEFAULT PRIVILEGES` for later ones |
| The source is older than 18, the sequence has not been called since it was made or set, and no column of numbers uses it | `check` and the status warn. Call `nextval` once |
| An open transaction was altering or restarting it when the source was lost | |

#### A replica that is being filled anew

During `resync --all` or a rebuild, each copy keeps its former state until the new one is published. If the site has no other,
`--source-lost` names that state's LSN, asks, and promotes it; what the unfinished sync had brought is discarded. A rebuild may still finish from a peer or the
queues with more than that, so there you have to name the replica or its head with `--replica`. A planned promotion refuses until the sync is done, also if that has only been requested.
At a site that waits for closed tables, the same holds for as long as only the former state has every table whole.

If a copy has no room for both states, or you would rather promote the new one without a closed table, give up the former one there, and restart Tidemark:
`TRUNCATE tidemark_data.former, tidemark_data.former_row, tidemark_data.former_object, tidemark_data.last_whole`.

### The report

`--json` prints `final_lsn`, `final_time`, `gate_lsn`, `source_lost`, `all_acknowledged_commits`, `definitions_proven`, `write_to`, `shards` (those whose rows were copied there), `retired`, `undone` (for each `table`, the rows `removed` and
`restored`), `left_out` (`what` and `why`), `notes` and `seconds`. Progress goes to standard error. `final_time` is null if the source's clock has been ahead. With `--source-lost`, the exit code is 0 once all is done or listed as left out, but 1 while the grants wait for `--accept-old-grants`. Without, it is 0 only if the result equals the source, but for what has been accepted.
