# Making schema changes in groups

## The problem
The replica followed about 30 DDL statements a second, several times fewer than the source ran, and all tables waited meanwhile.
`FOLLOW=1 experiments/ddl-cost/measure.sh load` (150 tables, 1,950 statements) ended 58 s behind.

## Where the time went
The same statements, queued behind a pause, took the replica 72 s. PostgreSQL 15 with `fsync`, 40 channels; source, replica and Tidemark shared four
cores of a busy machine. One run each, with `pg_stat_statements` and Java's flight recorder on.

| | Before | In groups |
|---|---|---|
| Time to catch up | 72.0 s | 13.7 s |
| Statements on the replica | 154,944 | 17,378 |
| Transactions of workers | 7,279 | 204 |
| Moving the channels' positions | 3.8 s | 0.2 s |
| Reading the stored catalogs | 4.3 s | 0.2 s |
| Views and functions created | 2,250 and 2,700 | 510 and 914 |
| The index builder's and the barriers' looks at a table's indexes | 29,684 | 941 |
| Tidemark's processor time | 50 s | 16 s |

The second column was measured before drops and renames of tables were kept out of groups; this load has neither. Without the pause and the profilers,
`measure.sh load` now ends 8.7 s behind, where it ended 58.5 s behind. The source took 9.6 s both times.

No single wait was to blame. Each statement was two barriers, each barrier two transactions, and every change made the table's view twice
and its functions once. The index builder looked at **every** table with an index whenever it had missed a schema change.

## The decision
| Option | Verdict |
|---|---|
| No barrier for a change that the replica does not see, such as a default | It saves 2 statements in 13 here, and the copy needs those schema changes to judge the next one |
| Make only the net change of many commits | The consistent LSN of a site, and so a promotion, can land between any two commits. Each needs its own way back |
| **One wait for all channels and one transaction for consecutive barriers; storage changes for each schema change, everything else once** | Chosen |

A channel arrives with the length of its *run*: the barriers that it has next, under the gate, with no row between them (`BarrierRun`). The shortest run is
safe for all. `SchemaChangeGroup` decides how many of those go together, and `GroupMigrator` makes them. Functions left the scripts that take a schema change
back, since they follow from the table's definition (`DerivedObjects`). A group that fails or waits 100 ms for a lock is rolled back, and the schema changes
are made one by one, so quarantine and eviction are as they were.

**What failed:** at first drops and renames joined groups too. The fuzzer found in three of four rounds that a table was unknown while the consistent
LSN was still several commits before its drop. Such a schema change is now made alone.

## Channels that wait at a barrier
The [fault test](promise-checks.md#what-it-found) saw a replica of two cores fall behind at 200 tx/s and 1.3 DDL statements a second. Over half of its active samples were one query:
each waiting channel polled for the barrier's state by itself, and so slowed the channel that it was waiting for. Now a node's channels share one answer
(`BarrierStateCache`), which is dropped when the node itself arrives or makes the change.

We queued 30 s of such traffic behind a pause: 150 tables, 40 channels, 60 times `ADD COLUMN`, the replica on two cores of a busy machine. In one run each, the polls fell
from 34,100 to 4,601, and the time to catch up from 15.5 to 11.5 s. Most of the rest is planning: after each schema change every apply session runs `DISCARD PLANS`,
and plans the functions of all 150 tables again.

## What is left
The aim was ten times the rate, and this is five. Over half of what PostgreSQL now spends is `CREATE TABLE` and `CREATE INDEX`: the replica has three
tables and two sets of indexes for each of the source's, and `ADD PRIMARY KEY` on an empty table makes them anew.

- A row between two statements ends a group. So does each drop, rename, change of a type, or closing of a table.
- While a copy has a table in quarantine, it makes no groups.
- Each schema change still makes some passes over all tables in memory. Beside 2,000 other tables the load took 20.1 s and not 13.7 s (one run, on later code).
