# What a small migration and a start cost on many tables

## The problem
Once apply kept up with `core`, an ordinary second's worst lag was 70 to 230 ms, and that of a second with DDL 1 to 1.8 s. `core` has a migration and three rolls of partitions in every 30 s,
so they decide its p99: together they may keep the lag high for only 0.3 s. A first start on 1,000 small tables took 38 and 40 s.

Figures are single runs on a busy machine, unless marked *quiet*.

## A schema change
From the commit until a reader sees it, on 1,000 idle tables. An ordinary commit takes 10 to 20 ms there.

| ms | First roll after a start | Later rolls | `ADD COLUMN` |
|---|---|---|---|
| With the new look at the catalogs, and without `DISCARD PLANS` | 983 | 191 to 386 | 140 to 200 |
| **One stop of the channels for a transaction,** and no pass over every column of every table | 440 | 127 to 204 | 98 to 128 |

A roll was four barriers, each with its own stop, because a drop could join no [group](ddl-in-groups.md). That rule protects earlier commits of the group, so a group of one transaction does not need it.
*Quiet,* on `core`, the worst lag at a roll fell from 1.8 to 1.4 s, and at the first migration from 1.5 to 1.0 s. That step also brought writing before the gate, and loading the JSON readers beforehand.

What is left, largest first:

| Cost | Seen as | Remedy, not built |
|---|---|---|
| **Code that runs for the first time** | 600 classes and lambdas are loaded during the first `ADD COLUMN`. It costs about 1 s under load, and a later one 0.1 to 0.25 s | An archive of classes from a training run with DDL. A rehearsal in a transaction that is rolled back would take locks, and fire users' event triggers |
| **A schema for each retired table** | `CREATE SCHEMA`, and `DROP SCHEMA` a second later, reset every plan in every session. Workers then plan for 50 to 100 ms between two rolls | Keep a few empty schemas, and put the LSN into a comment. Eight queries read it from the name |
| Capture's full look after DDL | 12 ms on 500 tables, 23 on 1,000 | The physical decoder knows what was altered |
| About 100 small statements, and a new `Catalog` for each barrier | 60 to 80 ms | Fewer round trips |

An index is now built while the channels wait only on a table of up to 1 MB, where that was 8 MB. Its gain was not timed.

## A start
| 1,000 tables of 100 rows, s | Before | After |
|---|---|---|
| Publishing the tables on the source, whose guard scanned `pg_proc` for each | 4.3, 6.9 | 2.9 |
| Creating the tables and views, now on eight connections | 17, 19 | 3.2 |
| **The first start** | **38, 40** | **18, 20;** 29 under more load |

If a script fails beside the others, the rest run one by one, so a race cannot close a table. A restart takes 5.4 to 5.8 s, most of it in loading classes.

| Tried for a restart or a drain | Result |
|---|---|
| An archive of classes (`-XX:+AutoCreateSharedArchive`) | 4.0 and 4.3 s. Not kept: the first stop takes 4 s longer, and an early exit leaves a poor archive for good |
| Loading Bouncy Castle in the background | Kept. The queues waited 0.6 s for it; not timed afterwards |
| `-XDstringConcat=inline` | Nothing beyond the noise |
| `-XX:InlineSmallCode=600 -XX:FreqInlineSize=100`, *quiet* | Capture took 0.6 cores less, but `bank` drained at 497,000 rows/s for 538,000, and `core` at 188,000 for 213,000. Not kept |

## A rewrite
A change of type took the source 3.9 s for 3 million rows, and the site then waited 24 s. The initial sync of the same table took 3.1 s. A resync sends three pieces at a time through the queues,
into a table that has its indexes, where the inserts took 35 µs a row. A wider window would not close that gap, and a direct fill would, we thought. [A wider window and later indexes did](resync-speed.md).

## Wrong guesses
- We suspected the event trigger of the source's slow commits on `core`. Their p99 fell from 0.5 to 4 s to under 0.1 s in most runs, with the trigger unchanged, once the replica stopped taking the shared cores.
- We took the barriers' SQL for most of a schema change's time. For the first one it is a small part.
