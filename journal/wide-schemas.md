# Wide schemas

6,000 tables of 40 columns ran out of memory at each start, 5,000 partitions took 468 s to become readable, and 16,000 tables that were left out took 2.6 cores of the source.
The aim was that 20,000 tables sync in two minutes, restart in 10 s and keep the usual lag. [The manual](../docs/operating/sizing.md#wide-schemas) has the limits.

Unless they say otherwise, figures are single runs on a busy machine, on real tables, from PostgreSQL 18 with its default table of locks. Trust the counts and ratios.
`pg_stat_statements` with `track = all`, sorted by blocks for each call, and the tuples read by each index, found nearly everything. A profile of Java found three things.

## The heap

| Option | Outcome |
|---|---|
| Size it at the start, from the source's catalogs | Java cannot raise `-Xmx` or replace its process. A launcher that stays would leave a JVM behind at `kill -9`, and a schema that grows would need a restart. Not built |
| A large `-Xmx` alone | All buffers are shares of the heap, and would grow with it |
| A large limit, buffers as for 512 MB, and `GCTimeRatio=0` | G1 starts at 512 MB, and grows with what stays alive, or while pauses take over an eighth of the time. I took the second for rare. On busy cores the promise check then met `run` with 1.4 GB and a node with 1.8, of which 200 MB were alive |
| **The same, and `G1ExpandByPercentOfAvailable=0`** | Long pauses add one region and not a fifth of the limit. A trial program that keeps 150 MB alive and churns 45 more ended with a heap of 0.7 GB, for 2.7 to 2.9 without it. With 900 MB alive it had 2 GB for 4. It paused 1.3 to 2.4 times as long in all, and took 0.7 to 1.15 of the time. One run each on Java 17 and 25 |

What stays alive: 340 MB for 6,000 tables of 40 columns, 290 MB for 4,000 narrow ones with a sequence and two indexes, and 1.2 GB for 20,000 of those. The refusal's estimate is fitted below these.
I expected the catalogs of the roles to be most of it. They were already shared but for two copies, of 19 MB of columns together. Most is the definitions, which the gate and the apply node each keep as a tree of JSON, and the decoder's catalog rows.
Neither was made smaller. The resident size peaked at 6 GB with 20,000 tables, and at 1.7 GB with 1,400 on four overloaded cores, where pauses were long.

## Work for each table that grew with all tables

| Where | Cause | Before | After |
|---|---|---|---|
| `follow_sequence`, `rename_part`, `unhook_index` | `column = f(x)` with a volatile `f` uses no index, and calls `f` for each row | 4,000 sequences: 9.5 million calls, and not open after 150 s | Open after 76 s, with the next three |
| `follow_sequence` | It searched the whole reading of the sequences for one value | 2 ms a sequence among 4,000 | A table of values |
| The loader's sessions | Plans from when the bookkeeping was empty | 59 million index entries read | 5.7 million. They discard their plans each time that their commits have doubled |
| `table-access.sql` | All that depends on a parent includes its partitions | 2,000 partitions: 18 s | 0.9 s |
| `ATTACH PARTITION` | PostgreSQL reads all other bounds | 2,000 partitions: 112 s of sessions' time, and 20 s to create the tables | 5 s to create them |
| The trigger's printing | For each partition it went through all defaults that use their sequence | `ADD COLUMN` on 5,000 partitions: 7.7 s on the source | 3 s; 0.3 s without the triggers |
| `hold_schemas` | It read all schemas, and a table without an index | 1,600 schemas: 145 million rows | Probes |
| `DefinitionReplay` | `Set.copyOf` probes linearly, and JSON objects have near hashes | A quarter of Java's samples at 20,000 | A `HashSet` |
| The first comparison of the schema | It called `prepare` for each table | 20,000 round trips | One query finds those that need it |

A partition is attached to an empty twin of its parent, and moved in the catalogs. The first version also updated the parent's rows for each partition, so the eight sessions took turns and **gained nothing** (20 s as before).
Now one step at the end does that.

## Work that one session did

| Step, 4,000 tables | Before | After |
|---|---|---|
| Owners, keys, sequences and defaults (`BulkFollower`, eight sessions) | 34 s | 16 s, of which the first and last round on one session take 7 |
| Copying the rows: three checks of each table shared one session | 10 to 12 s | 6.3 s |
| Publishing: the sessions each waited 1 ms for the same publication | 6 to 7 s | 4.5 s |

The shards now also install Tidemark and store the definitions side by side, and a rebuilt copy creates its tables on eight connections, with two round trips each in place of four. A head still makes its tables on one session.

## The looks

A look read all sequences, 3 ms for each thousand, and every commit of a quiet source waits for one. The physical decoder sees each sequence that writes to the WAL. So a look now reads those, the unlogged and locked ones, and a few others in turn.
It then holds only as far as the WAL has been received, and not up to the source's flush. A sequence can move by 32 values and its cache without a record, which a promotion passes anyway.
The first version [missed `SET UNLOGGED`](bugs/a-sequence-that-became-unlogged-was-not-looked-at.md).

After DDL, a look scanned the catalogs (470 ms at 20,000 tables) and then the owners (230 ms). The scan was needed only because a commit is visible a moment before it sends its invalidations. Among 1,000 tables or more the look now waits for that moment to pass,
and reads the tables that have been invalidated. Finding those still goes through `pg_class`, and a new or dropped table still costs the scan of the owners.

Readings of the sequences and the definitions, and the replica's survey of its objects, rest in proportion to their size. The rests go by counts and not by time, so that a busy machine does not lengthen them for a small schema.

## Where the time goes

On a quiet machine of 32 cores, one run each. [The manual](#figures) has the lags.

| First start, s | 20,000 tables | 5,000 partitions | 16 shards of `core`, on the same machine |
|---|--:|--:|--:|
| Checks | 10 | 6 | 6, with installing |
| Publishing and describing | 16 | 5 | 1 |
| Reading the definitions, creating the tables, copying the rows | 56 | 16 | 13 |
| Indexes and statistics | 19 | 3 | 3 |
| Until it is open: owners, keys and sequences; or the head | 38 | 10 | 34 |
| In all | 139 | 40 | 57 |

The whole run with 20,000 tables used 4.7 of the 32 cores on average. So the start mostly waits: each step has at most eight sessions, begins when the last has ended, and takes about twenty round trips for each table.
The processor time of a run on four cores, about 35 ms a table, would allow 22 s on 32. More sessions, and one sandbox for all tables of an owner, would be next. The 16 shards took 326 s on separate machines before; that was not repeated there.

Of the ten cases from other replicators' bug reports, nine pass on real tables. A first copy still does not outlast `max_slot_wal_keep_size`. With 16,000 tables left out the source spends 0.24 cores, down from 2.6, and the median lag is 13 ms, down from 476.
The year of partitions passes narrowly, with 7.5 s of the 8 allowed.

## What was not reached

**The first start of 20,000 tables takes 139 s, and not 120.** The restart takes 10.1 s.

**The event triggers add far more than a quarter.** 365 partitions in one transaction take 0.48 s alone, and 5.7 s with the triggers: 14 ms a statement, and 12 among 90. So little of it is growth.
Printing the definitions is 40%, and describing and publishing the table 25%. A quarter of all is `ExecutorStart` of those large plans. A quarter more than 1.3 ms leaves no room for any of it in PL/pgSQL.
Printing once at the commit would halve it, but needs a deferred trigger, and so a table of ours in the user's database, which everyone's `pg_dump` would have to read. The rest needs C on the source.
A `GRANT` does not say what it was about, so the trigger scans `pg_class`: 0.1 s among 20,000 tables.

**Tables that are left out are not free.** Leaving them out of the readings was designed and not built. A promotion lists them from there, stubs take their names, and other tables may use their sequences.
A parent's new name can also bring partitions into the selection with no report of their definitions, and a promotion after a disaster would then lack their constraints without a word.

**A schema change copies the catalog's maps,** in each role, and the replica compares two catalogs. That is in memory, but grows with the tables: 60 statements in a row cost 1.9 s among 20,000 tables.
Each also lists every parent's members and bounds anew, so 365 new partitions beside 5,000 cost 11 s. The limit of 30,000 is extrapolated from 20,000.

## Details that the manual leaves out

### What takes longer

What goes through all objects is done more rarely as they get more, so that it takes a few percent of a core.

| | Is done every |
|---|---|
| Reading the sequences, for real tables and for a promotion | Second for each thousand sequences |
| Checking the definitions for changes that fire no event trigger, such as `REASSIGN OWNED` | 40 times as long as the last check or reading took. At most 5 s, or a second for each megabyte of definitions |
| Looking for views that were altered on the replica | Half a second for each thousand objects |

Changes that the event triggers report come with their commit at any size.

### Figures

One run each on 32 cores, from PostgreSQL 18 to real tables, with fsync on and 1,000 transfers a second. The last two columns shared the machine with each other.

```sh
PG_BIN=/usr/lib/postgresql/18/bin journal/experiments/hard-traffic/wide.py many-tables    # or many-partitions, left-out
```

| | 20,000 tables, each with a sequence and two indexes | 5,000 partitions | 60 tables, and 16,000 left out |
|---|--:|--:|--:|
| First start, until a commit shows | 140 s | 40 s | 45 s |
| Restart after a kill | 10 s | 6 s | 9 s |
| Lag, median and p99 | 11 and 55 ms | 14 and 31 ms | 11 and 58 ms |
| Worst lag with an `ADD COLUMN`, or a new partition, each second | 0.2 s | 0.9 s | 0.2 s |
| With 60 `ADD COLUMN` in a row | 1.9 s | | 0.8 s |
| With `ADD COLUMN` on the parent, which takes the source 3.9 s | | 3.7 s | |
| With 365 more partitions in one transaction, which take it 4.7 s | | 11 s | |
| Peak resident memory | 6.7 GB | 3.1 GB | 5.4 GB |
