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

### Under load
[`under-load.sh`](experiments/ddl-cost/under-load.sh) times each step on `core`. *Quiet,* in ms, before the two changes below:

| | First `ADD COLUMN` | First midnight | Second midnight |
|---|---|---|---|
| Capture's look, and its record in ZooKeeper | 120 | 70 | 50 to 80 |
| The change itself, while all channels wait | 294 | 175, 160, 109 | 90, 120, 105 |
| Planning again between two rolls | | 45 | 45 to 70 |
| The first batches afterwards | 130 to 330 | 120 to 150 | 120 to 140 |
| **The worst lag** | **983** | **995** | **729** |

Midnight is three transactions, and each stops the channels. About a third of the worst lag is catching up. [Rows are now written meanwhile](ddl-beside-rows.md).

| Change | Gain |
|---|---|
| A dropped table's storage stays in place until the sweep drops it. `CREATE SCHEMA` and `DROP SCHEMA` had reset every plan of every session, four times at midnight | **None shown.** We expected 250 ms. The worst lag on `core` was 0.9 to 1.2 s before, and 1.1 to 1.5 s afterwards, when a roll also kept its parent readable. Not timed by itself |
| Fewer passes over all tables. That code runs too seldom to be compiled | Not timed by itself; it was about 10 of a change's 25 ms of Java |

**The limit.** The consistent LSN cannot pass a commit until its DDL is made, whether or not the channels stop. A roll is about 130 statements on the replica, none above 4 ms: three tables, four indexes, a type and two views,
with their checks. With capture's part that is 110 to 140 ms on idle tables, and the source itself needs 30. For a p99 of 50 ms, `core`'s four changes in 30 s could keep the lag above that for 0.3 s in all,
catching up included. That is out of reach while a table on the replica is that many objects.

| What is left | Seen as | Remedy, not built |
|---|---|---|
| Code that runs for the first time | The first roll after a start takes 400 to 540 ms on idle tables | An AOT cache, below. A rehearsal in a transaction that is rolled back would take locks, and fire users' event triggers |
| Capture's full look after DDL | 12 ms on 500 tables, 23 on 1,000 | The physical decoder knows what was altered |
| Shards, and tables that get new storage, still take a schema | As above | |

An index is now built while the channels wait only on a table of up to 1 MB, where that was 8 MB. Its gain was not timed.

## A start
| 1,000 tables of 100 rows, s | Before | After |
|---|---|---|
| Publishing the tables on the source, whose guard scanned `pg_proc` for each | 4.3, 6.9 | 2.9 |
| Creating the tables and views, now on eight connections | 17, 19 | 3.2 |
| **The first start** | **38, 40** | **18, 20;** 29 under more load |

If a script fails beside the others, the rest run one by one, so a race cannot close a table. A restart takes 5.4 to 5.8 s, most of it in loading classes.

[`archives.sh`](experiments/ddl-cost/archives.sh) compares the JVM's archives, on 500 idle tables. *Quiet,* one run each:

| | Restart of `run`, s | First roll, ms |
|---|---|---|
| None | 5.6 | 537 |
| Classes, from a list | 4.6 | 491 |
| The same, linked | 4.5 | 449 |
| An AOT cache, which needs Java 25 | 3.9 | 317 |

None is made by default. An archive fits one build of Java, so it cannot be shipped, and a useful one comes only from a run against two databases. The bench could make one, but would then measure what users do not get.
[Operators can](../docs/operating/deploying.md).

| Tried for a restart or a drain | Result |
|---|---|
| An archive of classes (`-XX:+AutoCreateSharedArchive`) | 4.0 and 4.3 s. Not kept: the first stop takes 4 s longer, and an early exit leaves a poor archive for good |
| Building only the command that is asked for, and not all 25 | Kept. Every command takes 0.5 s less of the processor: `status --version` 0.8 s for 1.3 |
| Loading Bouncy Castle in the background | Kept. The queues waited 0.6 s for it; not timed afterwards |
| `-XDstringConcat=inline` | Nothing beyond the noise |
| `-XX:InlineSmallCode=600 -XX:FreqInlineSize=100`, *quiet* | Capture took 0.6 cores less, but `bank` drained at 497,000 rows/s for 538,000, and `core` at 188,000 for 213,000. Not kept |

## A rewrite
A change of type took the source 3.9 s for 3 million rows, and the site then waited 24 s. The initial sync of the same table took 3.1 s. A resync sends three pieces at a time through the queues,
into a table that has its indexes, where the inserts took 35 µs a row. A wider window would not close that gap, and a direct fill would, we thought. [A wider window and later indexes did](resync-speed.md).

## Wrong guesses
- We suspected the event trigger of the source's slow commits on `core`. Their p99 fell from 0.5 to 4 s to under 0.1 s in most runs, with the trigger unchanged, once the replica stopped taking the shared cores.
- We took the barriers' SQL for most of a schema change's time. For the first one it is a small part.
- We took loading classes for most of a restart. With all of them archived, 70% of it is left.
