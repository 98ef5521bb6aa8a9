# Switchover

## The problem

A bank rehearses its failover every year. After `promote` there was no way back but a full copy ("the replica is not empty"), and every other site needed one too.
A physical standby switches over and back in about a second.

Four things stood in the way. The old source has real tables, where a replica has storage behind views. Every table has another OID on the new primary, and
storage, channels and carried definitions are named by OID. The direction was the configuration file. And the two servers' WAL positions are unrelated.

## Turning the old source into a replica

| Option | |
|---|---|
| Leave its tables, and apply to them with `session_replication_role = replica` | Unique indexes fail when channels run in any order, and readers would see half transactions. It would be a second kind of replica |
| Alter each table into storage, statement by statement | A second copy of all that `TableLayout`, `IndexLayout` and the views know, which would drift |
| **Run the ordinary initial sync with a snapshot that has no rows, and put each old table in the place of its empty storage** | Chosen. `adopt.sql` copies name, columns, options, checks, triggers and indexes from the empty table, so it knows nothing of the layout |

The same adoption serves the other sites: their `current_*` tables are set aside, and take the place of the storage that is made for the new OIDs.

`_tm_from` and `_tm_to` are added with constant defaults, which rewrites nothing. They are then the last columns, and not the first, so a scan deforms the whole row to test them. That was not measured.
Each round trip uses two of a table's 1,600 column numbers.

PostgreSQL drops a key's index with its constraint, and has no command that makes a unique index a plain one. Building them again would leave the new primary without a replica for hours.
So `spare_indexes()` moves the index's rows in `pg_depend`, and `adopt()` clears `indisunique`. That is one reason why the command needs a superuser.

What is dropped is decided by name: only what the new primary has too (`Heirs`). So an excluded table stays, with its types, sequences and functions.

## Never two primaries

A promotion closes the source with `ALLOW_CONNECTIONS false`. That cannot last. The conversion needs a session, also after a kill, and libpq does not go on to a second host after that error (55000).

| Option | |
|---|---|
| `default_transaction_read_only` | `BEGIN READ WRITE` overrides it |
| `CONNECTION LIMIT 0` | Does not bind superusers |
| Dormant triggers, made beforehand | Locks every busy table while the source is in use, and they would be carried as definitions |
| **`session_preload_libraries` names a missing library, until every table has a trigger that refuses writes** | Chosen. Only a superuser who overrides that setting at login gets in |

The seal runs while the promotion converts the site, so it adds nothing to the stop.

## The new slot

Creating a slot waits for every open transaction of the server, in other databases too. So a temporary slot is made before the stop, and is only advanced and copied during it. A kill before that leaves no slot.
One statement publishes 500 tables, where a first start takes a transaction for each.

## LSNs

A reader's LSN must not go back, and it should be a position in the source's WAL, so that a client can wait for its own commit. Between two unrelated WALs, both hold only if the new one is ahead.

| Option | |
|---|---|
| Switch segments on the new primary until it is ahead | Exact, and done before the stop. But a replica writes more WAL than its source, so the gap for the way back grows without bound. It was the first design, with a refusal that named `pg_resetwal` |
| An offset wherever the source's positions are read | Both decoders, the notes on the source and the history checks would each have to translate, and users' positions still would |
| **Segments for a gap of up to 4 GB; beyond that, a count in the top byte of `consistent_lsn()` alone** | Chosen. All else stays a plain position. `wait_for_lsn` can tell the two kinds apart. The other sites drop and add `_tm_from`, so that their rows count as old. There is room for 127 such switchovers |

## The direction

It is stored as locations (`Direction`), and not as a count of exchanges, so that it gives the same result whether or not the operator has edited the file.
A node polls no database for it. The fence ends its roles as a promotion always has; it then finds the record, tells the others through ZooKeeper, and starts capture, gate and apply again. ZooKeeper and the bookies stay up.

## Measured

The floor is a standby's half second: close, drain, open. All above that is work for each table, in the promotion and in starting the stream.

Small tables and no load, from 17 to 19, with everything on four cores of a very busy machine. One run each, so compare the parts and not the totals. Seconds:

| Step | 500 tables | 2,000 tables and sequences |
|---|---|---|
| prepare | 2.6 | 9.3 |
| drain | 0.5 | 1.2 |
| seal, beside the promotion | 0.2 | 0.9 |
| start stream, with the promotion's conversion | 2.0 | 9.6 |
| of which: installing; publishing; describing and storing the catalog | | 0.2; 0.5; 0.9 |
| **Writes stopped** | **2.8** | **12.1** |
| convert | 9.6 | 29.6 |
| follow, without `verify` | 3.2 | 5.6 |
| `verify --rows` | 25 | Not run |

Before the promotion ran in parallel batches and marked its unique indexes, 208 tables at 200 transactions a second stopped writes for 11 to 15 s, and *follow* took 50 s.

`scenario switchover --size full --variant drill`, one run each. The one at the bank's load was on a quiet machine, and was cut off on its way back.

| Seconds | 25,000 transactions a second | 1,000, on a busy machine: over; back |
|---|---|---|
| prepare | 6.7 | 3; 4 |
| **Writes stopped** | **3.9** by the command's clock: drain 0.8, seal 0.3, start stream 2.7 | **2.5; 2.7** by a client's |
| convert | 14.5 | 10; 8 |
| follow, with `verify` | 71 | 18; 19 |

A whole run on `afdb81b4`, at 23,000 to 24,400 transactions a second, kept every promise. A client waited **3.35 s** on the way over and **5.02 s** on the way back, and the commands took 80 and 107 s.

## Shortening it

[`timeline.py`](experiments/switchover/timeline.py) says where the command's statements spend their time. These are two runs of the drill at the bank's load on 500 tables, each on 32 cores that ran nothing else, and with that trace on.
The second machine's cores waited 254 s for their host in seven minutes, and the first's 12 s in five. The second run was cut off after the way back, before it had printed its clients' figures and its checks.

| Seconds: over; back | Before (`def02a70`) | After (`d8c6aa8f`) |
|---|---|---|
| prepare | 6.2; 6.0 | 6.9; 8.4 |
| drain | 0.9; 0.9 | 0.7; 1.0 |
| seal, and the promotion's plan beside it | 0.3; 6.7 | 0.3; 0.7 |
| start stream | 2.2; 0.9 | 1.8; 1.9 |
| **Those three** | 3.4; 8.5 | **2.8; 3.6** |
| A client's wait | 3.45; 8.52 | Not printed |
| open writes | 2.8; 4.2 | 1.0; 2.5 |
| convert | 12.5; 17.4 | 8.6; 9.2 |
| follow: the backlog | 13; 16 | 10; 15 |
| follow: `verify` | 35; 58 | 21; 32 |
| **All steps** | 72; 110 | **51; 71** |

On 32 cores that were shared, at a load average of 90 to 160, one run each:

| | Without writes | The whole command |
|---|---|---|
| 500 tables at 10,000 transactions a second, by a client with two hosts; behind PgBouncer | 2.72 and 2.73 s; 2.78 and 2.78 s | 44 and 53 s |
| 2,000 tables at 5,000, by the command's clock, before the drops were moved | 5.3 s over, and 5.8 s for the three steps back | 157 s over |

The changes were not timed apart, but each has its own part of the trace:

| Change | Its part | Before | After |
|---|---|---|---|
| The seal ends autovacuum workers. Its `CREATE TRIGGER` would wait `deadlock_timeout` for one, which was 5 s. That cause was read from the code, and not seen in `pg_locks` | The seal's statements, at worst | 6.6 s | 0.2 s |
| Up to 16 sessions publish and describe the tables, each in a pooled publication and all in one snapshot. The catalog is worked out from their descriptions after writes have opened | From the conversion's end to the opening, 500 tables | 0.93 s | 0.58 and 0.74 s |
| The same | The same, 2,000 tables, on a busy machine | 2.7 s, on four cores | 0.8 and 1.0 s |
| The promotion has as many sessions as apply had, 24 for 8 | The conversion, 500 tables | 0.86 s | 0.81 and 0.97 s |
| The old source is converted on 24 connections, its commits do not wait, and `ANALYZE` comes while the nodes start | convert | 12.5 and 17.4 s | 8.6 and 9.2 s |
| The new primary's old tables are dropped beside `verify` | open writes | 2.8 and 4.2 s | 1.0 and 2.5 s |
| `verify` has 12 jobs for 4 | Its scans | 27 and 49 s | 11 and 21 s |

### A whole run after those changes

`./tidemark scenario switchover --size full --variant drill --source postgres`: 500 tables, on 32 cores (AMD EPYC) that ran nothing else, without the trace and without PgBouncer. The cores waited 69 s for their host in 205 s.

| Seconds | Over | Back | Goal |
|---|--:|--:|--:|
| The load before, in transactions a second | 22,667 | 24,755 | |
| prepare | 7.3 | 6.7 | |
| drain; seal; start stream | 0.64; 0.33; 1.74 | 0.86; 0.30; 1.61 | |
| **A client with two hosts, from its last commit to its next** | **2.69** | **2.81** | 3 |
| open writes; convert | 0.9; 8.1 | 1.4; 8.0 | |
| follow, with `verify` | 30.5 | 37.3 | |
| **The whole command** | **52.1** | **59.0** | 60 |

None of 3,507,127 acknowledged commits was missing, no sequence value came twice, and `verify` found the same rows both times.
**Both goals are met in this one run, with 0.2 s and 1 s to spare.** They ask for the worst of three, and the traced run above missed both on its way back.

### The limits

**The stop is about 2.7 s on 500 tables, with no slack.** It has 0.7 s for closing, draining and fencing, 0.6 for planning and storing the steps, 0.8 for the conversion and 0.6 for the stream.
It also waits for more than a dozen synchronous commits, on servers that have just been under load. Two of those took 0.2 and 0.34 s in the run that missed.

**The conversion does not scale beyond about eight sessions.** Its session time was 4.7 s on 8, and 12.6 to 15.1 s on 24. We suspect that each session works through all the others' invalidations; that was not profiled.
On 2,000 tables it takes 2.3 s, and the serial parts 2.2 s. So 5 s needs fewer DDL commands for a table, or the plan stored before the stop.

**The whole command follows the data.** Each second without a replica, from the opening to the nodes' start, costs about two more to work off. The walsender decodes that backlog, since the physical decoder
takes over only where it has read the catalogs. `verify` spent its first 10 s waiting for the same backlog, and then reads all that the load has written: a minute more of it on the way back.
Without `verify` the steps took 30 and 39 s. On 2,000 tables, *convert* takes 23 s and `verify` 72 s, most of both for each table and not for its rows.

Not tried:

- Giving capture the new primary's catalogs as of the slot, so that the physical decoder takes the backlog.
- Making the old source's empty storage before the stop, in a schema of its own.
- Each foreign key that the promotion validates fires the new event triggers: 180 took 10 s, after writes had opened.

## The schema after the way back

`pg_dump --schema-only` of a source with 139 tables is the same after over, back and `destroy`, from 15 to 15 and to 18. It had a parent of 130 partitions, domains in arrays, a cast, an operator,
and an excluded table with its own sequences, types and function. A libpq client with two hosts got through both ways with 4,719 commits, none lost and no value twice.

| What differed | Cause | Now |
|---|---|---|
| A domain's `NOT NULL` was a check | `SET NOT NULL` scans, and refuses a domain that is in an array | `complete.sql` changes the proven check's catalog row |
| An excluded table's sequence or type was there twice | The promotion renames the replica's own, and makes the source's | `reunite.sql` drops a twin that is the same and unused |
| So was its function | The replica took it for a copy of the source's, and the promotion withdrew it under another name | It is renamed while its database is a replica |

A table whose `REPLICA IDENTITY USING INDEX` names an index that the promotion has to build, such as one with `INCLUDE`, is resynced after each switchover. Its identity changes once the stream has begun.

## Wrong guesses

- The new queues were first made by `ClusterBootstrap.adopt`, as for a replica that has lost its queues. That attaches only the first copy, so the second site was copied again from its peer. The test now compares its files.
- The event triggers reported the promotion's own `DROP TABLE` of Tidemark's storage as 67 tables that had never been published, and the new replica closed each in turn. They now pass over those commands.
- To take the installation out of the stop, its event triggers were first made disabled, and enabled later. Capture rightly took that for a time without reports, and resynced all 500 tables. One open transaction
  beside the conversion did not work either: the promotion ended its session. So the installation stays in the stop.
- The schema was expected to come back by itself. A stored generated column came back as a plain one with a trigger, and on 18 a partition's NOT NULL under another name. `complete.sql` puts both right.
- The seal covered only tables. A session that overrode read-only could call `nextval` on the old source, and get a value that the new primary gave too. The scenario now has such a client.
- Three times the sessions were expected to make the conversion three times as fast. On 500 tables they gained nothing. They stay since [taking back a batch](quick-promotion.md#late-in-the-batch) needs them.
- The drops of the old storage looked free, since writes are open by then. On 2,000 tables the walsender then read 2 to 3 MB of WAL a second for half a minute. We blamed the drops and moved them, but did not run that size again.

## Details that the manual leaves out

### What it does

| Step | | If the command is killed |
|---|---|---|
| prepare | Checks everything, catches up, and makes a temporary slot on the site | Nothing has changed |
| drain | Closes the source, waits until **every** site has its last commit, and fences the chosen one | The source may stay closed. The next attempt opens it, and starts anew |
| seal | Gives each of the old source's tables a trigger that refuses writes and a statistics object that refuses queries, sets its sequences to their ends, moves its large objects aside, drops its slot, and lets sessions in again, read-only | From here on, the next attempt finishes |
| start stream | Promotes the site, and makes its slot and publications | No database takes writes until then |
| open writes | Lets writers in, and finishes the promotion | The new primary retains its WAL |
| convert | Makes the old source's tables a replica's storage, and gives the other sites' storage the new primary's OIDs | The same |
| follow | Waits until every site has caught up, and compares the rows | Only the report is missing |

A failure before the fence opens the source again. After a kill, **run `switchover` again, and not `promote`,** which would open the site without a slot. Do not open the source by hand once the site is fenced.
Each step up to *convert* first proves that the old source has stayed closed or sealed, and so needs that server. If it has not, or `promote` has opened the site, the command leaves a plain promotion.

From the fence until *convert* has ended, **the new primary has no replica.** From *seal* on, a query of the old source's tables gets 40001; so does `COPY table TO` if its server has loaded Tidemark's library. Without that, `COPY` and so `pg_dump` still give their last rows. Readers of the other sites get errors during *convert* too: 40001 for a table, and on the old source also 42501 or 42P01 for what is yet to be carried.
If the new primary's WAL stays below the old one's, the other sites give 40001 from *start stream* on.
A session that turns off read-only cannot write to the old source's tables, or make tables or large objects there. After *convert* that is a replica, which may have tables of its own.
But a superuser or the database's owner gets 25006 for a new table or large object there, like a stray client, unless the session has run `SET tidemark.allow_own_data = on`.
The large objects that the source had cannot be read or changed there from *seal* on (42704). Moving them aside needs room for a second copy on the old source, and lengthens the stop.
If `accept` has `without:the large objects`, they stay in place as the replica's own.

If the new primary is lost before *convert* begins, these make the old source writable, without the later commits. The step *seal* prints them.

```sql
-- In another database of its server:
ALTER DATABASE ledger ALLOW_CONNECTIONS true;
ALTER DATABASE ledger RESET session_preload_libraries;
ALTER DATABASE ledger RESET default_transaction_read_only;
-- In the database itself, if it has that schema:
BEGIN READ WRITE;
SELECT tidemark_switchover.restore_sequences(), tidemark_switchover.restore_large_objects();
DROP SCHEMA tidemark_switchover CASCADE;
COMMIT;
```

Before writes open, the two databases' catalogs are compared: columns, defaults, checks, triggers, policies, rules, routines, types and grants, and the functions and operators that expressions use. Indexes and foreign keys are compared once all have been built.
If the new primary lacks any of that, or has more on one of the source's objects than grants to read or use it, or the promotion leaves something out, and `accept` does not name it, the new primary takes writes, but the command ends with 1 before *convert*, so that the old source keeps its definitions. Remove the cause or accept it, and run the command again.

*Convert* needs every site. If one has gone down, bring it back, or take it out of the configuration and restart Tidemark (a cluster may need `reload --stopped`); then run the command again. A site that is put back later is rebuilt.

### What the old source keeps

- **Its tables' files and indexes.** Only these are built: the index by which a replica finds a keyless table's rows, and any that differs from what a replica has, such as a key with `INCLUDE`. The command edits `pg_index`, `pg_depend` and `pg_attribute` for that.
- **What the new primary lacks,** such as an excluded table, with all that it needs. That is the replica's own now, and is there after the way back.
- **Its database's owner, settings, extensions and tablespaces.** The way back drops an extension that the primary has dropped meanwhile, unless something needs it.

On real tables, the other sites keep their tables as they are.

It loses what a promotion makes: constraints, defaults, triggers, sequences, grants, default privileges, the connection limit, roles' read-only defaults, views, functions, unlogged tables and large objects. Those come back from the new primary.
The way back is a promotion. A sequence that both databases have kept, since an excluded table needs it, becomes one again, beyond all that either has given.
So does such a type or function, unless the two differ by then or both are in use; then the old one is renamed.
The views that users had made on the site read the tables themselves afterwards, and are the primary's from then on. One on a table with row security or grants on columns becomes `security_invoker`.
A table that only the site had is now a table of the source, and is copied to the other databases.

### The direction is remembered

The configuration file and the options of `run` may stay as they are. Each database records the direction in `tidemark.switchover`, and each node in its data directory.
A node that has missed a switchover, or has an empty directory, learns it from the others or from the databases. You may also exchange the two URIs in the file.
If the primary moves and a site gets its former address, the primary has to answer when each node next starts. `destroy` ends the primary's record.

| Restored to a time before the switchover | Tidemark |
|---|---|
| The new primary | Refuses `resync --all`. Recover it further, or run `promote --source-lost` |
| The old source | Closes that database as soon as it reaches it and the primary, and refuses to promote it. Put an empty one in its place |

### LSNs

The two servers' WAL positions are unrelated, and `tidemark.consistent_lsn()` still never goes back.

| The new primary's position is | The switchover |
|---|---|
| Above the old one's | Does nothing |
| Up to `--max-wal-skip` below it (default: 4GB) | Switches WAL segments there until it is above, before writes stop. An archive gets those empty segments |
| Further below | Adds `1000000/0` to `tidemark.consistent_lsn()`, for good. The report says so, and `tidemark.lsn_offset` has the sum |

With an offset, subtract it before you compare `tidemark.consistent_lsn()` with the primary's `pg_current_wal_lsn()`. `tidemark.wait_for_lsn` takes either kind, but waits in vain for an LSN that was read before the first offset.
The status and every command go by the present primary's own positions.

### What is refused

Besides what a planned promotion refuses, such as an excluded table that `accept` does not name:

| | Instead |
|---|---|
| A site with heads, also if it is not the chosen one | Take it out, and add it again with empty databases |
| A site that does not answer, a pause, or no running Tidemark | |
| A site that keeps cut-offs, which would end | Export and drop them |
| A source whose URI has several hosts | Name only the primary |
| A role that is no superuser | Use `promote`, which has no way back |
| The source's own publications, logical slots and enabled event triggers | Drop or disable them |
| `session_preload_libraries` set for the source's database or a role | Set it in `postgresql.conf` |
| A foreign key, inheritance, view or sequence that ties a replicated table to one that is not | Replicate both |
| A column that the replica keeps as text | |
| A schema `tidemark_spared_…` on the site | Drop it |
| An object of the source that uses `tidemark.former_view_…`, as a function on a table's row type does that was made while it was a replica | Create it again |
| One that uses `tidemark_retired_views`, as a view does that was made on the replica before its table or view changed its columns | Create it again, and drop that schema |
| A stored generated column that calls a user's function, if either server is 18 or newer | |
