# The statements that write a batch

## The problem
On [`core`](core-workload.md), with 500 tables, lag was 30 s on 13 cores. A batch was one SQL text with a call of each table's PL/pgSQL function, so nearly
every batch was a new text. The driver kept 256 of those, each of many statements, and every invalidation walked them all. Each of the 24 connections
had a fixed share of the lock table, enough for 13 tables. And an update cost as much as its row was large, whatever it had changed.

All figures below are from PostgreSQL 18 on a machine that was overloaded two or three times. Trust the ratios.

## Sending many prepared statements at once

| Option | |
|---|---|
| JDBC's batch | Has one text |
| `PREPARE`, and a script of `EXECUTE` with literals | Parses each call, and puts users' values into the server's log and `pg_stat_activity` |
| Another client, such as Vert.x's | A second way to log in, with its own TLS, Kerberos and timeouts |
| Our own messages on the driver's socket | Needs reflection, or a wrapper for each kind of socket. It could pipeline `COPY` too |
| pgjdbc's `QueryExecutor.execute(Query[], …)` | Its result handler has no public constructor |
| **`QueryExecutor.wrap`, with the prepared statements put in its parts' places** | Built (`Pipeline`). Public methods only |

The others were ruled out by reading. The last relies on `getSubqueries()` returning the query's own array. A driver that returned a copy would be right and slow,
and `WritesTest` would fail. The driver also prepares everything again after any DDL on the session; apply turns that off.

The client checks the row counts, so a batch that updates or deletes sends `COMMIT` in a second round trip. A check on the server would add a plan node to every statement.

A table's statements are closed when its write type has a new OID. Comparing the catalogs is not enough: a column that is added and dropped again leaves an equal table,
but one more parked column whose values must go to undo. While a table has parked columns, each batch locks it and lists them, since the collector may drop them at any time.

## The form of a statement
[`Forms.java`](experiments/statements/Forms.java): a backend's µs for a row, on 60 tables of ten columns with one secondary index. Medians of 12 rounds, in which the cases take turns.

| Insert / update; rows in a statement | 1 | 2 | 4 | 8 | 32 | 500 |
|---|---|---|---|---|---|---|
| A statement for each row | 41 / 89; 42 / 98 | 33 / 71 | 26 / 58 | 23 / 53 | 20 / 42 | 19 / 41 |
| `VALUES`, a text for each count | | 31 / 63 | 24 / 46 | 19 / 38 | 15 / 28 | 15 / 23 |
| **An array of row literals** | – ; 39 / 108 | 30 / 71 | 19 / 49 | 15 / 38 | 11 / 26 | 11 / 19 |
| A `text[]` for each column | | 36 / 78 | 24 / 50 | 19 / 42 | 12 / 26 | 10 / 19 |
| A typed array for each column | | 33 / 78 | 23 / 52 | 19 / 38 | 12 / 23 | 10 / 20 |
| `COPY` | | | | | 14 | 10 |

The first column has two runs. **So a statement costs 30 µs to insert and 85 to update, and a row 10 and 19, whatever the form.** The fixed part is the executor's start on cold
caches. The first version had statements for single rows too. They gain a tenth on an update of exactly one row and double the plans, so they were removed; `6ed609f4` has them.

| Finding the row; one row in a statement | µs | |
|---|---|---|
| A lateral join that also reads the old version | 101 | Before PostgreSQL 18 |
| The same with `RETURNING OLD` | 96 | |
| **`ctid = (SELECT … LIMIT 1)`** with `RETURNING OLD` | 89 | |
| `key = n.key` | 73; in a second run 87 against 98 | With row literals it gains 8% on one row and 4% on 100. But it visits every version of a hot row that [an old snapshot](old-snapshots.md) keeps |

## What each further change gains

| Change | Gain |
|---|---|
| The check against restores is `current_schema() IS NOT NULL OR …`, with no call of PL/pgSQL. Every statement parses its tables' checks anew | An update of one row: 103 to 90 µs, and 89 with no check. One `STABLE` function does as well, but costs 1 to 2 µs for each row |
| Sorting by key ([`large-table.sh`](experiments/statements/large-table.sh), a million keys, medians of three) | 4,000 rows: 21.2 to 16.4 µs. 20,000: 17.5 to 13.2. With 300, nothing |
| One pool of locks, and a count that knows an insert from an update | A batch has all 62 tables of its group, not 13. Not measured by itself. Apply may now take two thirds of the lock table when it is behind on many tables, which readers of many partitions then lack |
| Passing versions by `COPY`, from 200 rows | One WAL record less for each. Not measured by itself |

## Cost that did not follow the change
[`costly-changes.sh`](experiments/statements/costly-changes.sh), on four cores, one run each. The WAL includes the source's.

| Until visible; apply's CPU; WAL | Before | After |
|---|---|---|
| 2,000 updates of a counter beside 250 kB | 7.0 s; 14.6 s; 522 MB | 2.6 s; 2.3 s; **514 MB** |
| A delete of 20,000 rows with a GIN index | 3.1 s; 3.6 s; 128 MB | 0.5 s; 0.4 s; 40 MB |

Most of the first was `pglz`, which failed again on the same value for each version: 6.7 ms against 0.8 to store it. Undo now compresses only indexed columns. An index that is made later gets
its column compressed when a value first fails to fit. Undo has no GIN index any more, so such a search scans it.

**The value is still copied.** PostgreSQL shares a TOASTed value only between the versions that an `UPDATE` makes. Two designs could avoid the copy, and neither was built:
- *Undo refers to the value, and the view looks it up.* Every column that can be long becomes an expression, which has no statistics and uses no index.
- *Versions within a batch are not kept,* and no LSN between them is published. That ends rule 6, on which heads, `pause` and the last whole rows of a closed table rest. It does nothing for one update in each batch.

## Data that is not in memory
`large-table.sh cold`: 1.3 GB on 128 MB of buffers, with the files dropped from the kernel's cache. Thousand updates a second, medians of three.

| Connections | As they come | Sorted | After a bitmap scan of the batch's keys |
|---|---|---|---|
| 4 | 14.2 | 14.8 | 23.8 |
| 24 | 26.6 | 25.7 | 24.5 |

Reading ahead gains 1.6 times on four connections and nothing on the 24 that a backlog gets, and costs a quarter more CPU in memory. It was not built. No standby was measured beside it.

## In the product
From the generator, single short runs, together with the groups of channels and the collector's changes.

| | |
|---|---|
| `core`, 500 tables, 120,000 rows/s | p50 16 ms, p99 43. Apply's backends: 4.8 cores, 270 MB of their own. The replica without the checker: 5.6 cores |
| The same on 2,000 tables | p50 27 ms, p99 55. 5.3 cores and 790 MB; 1,030 MB after a drain at 337,000 rows/s |
| Draining what was received | `core` 396,000 rows/s; `bank` 838,000 before sorting at a load of 50, and 673,000 after it at 90 |
| `bank`, start included | 523,000 and 384,000 in the same two runs |
| `bank` on a quiet machine: what was received; start included | 911,000 on 15.7 cores; 583,000. With 36 connections 861,000 and 566,000 |

The backends' profile is flat: B-trees and buffer look-ups 31%, the executor's start 21%, invalidation 0.1%. In a drain a quarter to a third of the active connections wait to insert into the WAL, at about 2 million
records a second, and a row of the bank takes two. With its start, a drain is limited by capture's reading thread. A connection reads its frames within its turn. Since more connections gain nothing, reading them ahead was not built.
What is left is fewer records: an update takes three and a share of a page's pruning, two of them for undo.

## Wrong guesses
- Column arrays were expected to save a fifth. They save a tenth on many inserts, which go by `COPY` anyway, and lose on few rows.
- [Undo by `COPY`](log-records.md) through the worker was removed with the functions, since large transactions are now written while they are open. What that costs one that is staged was not measured.
