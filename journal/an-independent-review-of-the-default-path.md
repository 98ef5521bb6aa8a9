# An independent review of the default path

What changed after the merge of the work on growth (`95cafe64`) was read by someone who had written none of it: capture's batches, the fixes of losses and leaks, the merge's conflicts, and every changed test.
Real tables had a test of their own. The last commit that was read for capture is `2b2ef00e`.

## Capture

No row was found that is printed wrongly, lost, repeated or reordered.

| Suspicion | Why it does not hold |
|---|---|
| A frame refers to its channel's buffer, which is now used again | `ByteWriter.slice` copies |
| A row that borrows the printer's buffer outlives it | A run encodes it at once. Any other row is printed again into an array of its own. An old row stays valid when the new one makes the buffer grow |
| A record that fails halfway has put events in a batch, which is now delivered | A commit is the last thing that its record sends, and the keepalive names the record before |
| Rows of an older router are kept after their table has changed | They are kept only if each table's route is the same object, and the transaction has dropped none of those tables |
| The second reading proves less | Each commit and keepalive still waits for a stretch that was asked for after its bytes had arrived. Only the pause and the opening of connections have moved |
| A savepoint of another database is no longer assigned, and later writes to a shared catalog | Only records of the source's own database begin a transaction |

One bound is looser: a run of rows keeps its whole stored batch, 128 kB and one row, until capture has taken it. The audit's sample does so too.
While the slot rests behind an open transaction, the audit rests with it.

**Two runs on the real system,** with PostgreSQL 18.6, the default settings and an ordinary owner, on two busy cores. Three writers with skewed keys wrote 24 columns of values near the new printers' edges: powers of ten, every length around eight bytes,
escapes, and values from 3 kB to 1.5 MB. They used savepoints, rollbacks, changed keys and a keyless table. One more wrote up to 80,000 rows in a transaction, with DDL inside savepoints, and another ran DDL. In each run the node was paused twice and killed twice.
A script compared each table's count and sum of row hashes, and a reader checked a balance all the time.

| Run | Transactions: small; large; DDL | Balances read | Tables | Wrong |
|---|--:|--:|--:|--:|
| At `1c878e1c`, 170 s | 7,130; 46; 52 | 433 | 11 | 0 |
| At `2b2ef00e`, 200 s | 8,726; 56; 63 | 559 | 31 | 0 |

The second run's program took 18.6 for a newer release, and passed the trial under that load. Another database meanwhile used savepoints, roles and prepared transactions, and the decoder did not fall back.
The replica lagged by up to two minutes, so many of those reads saw one state. One `TRUNCATE` that `ADD COLUMN` followed caused a resync, as `UnchangedRows` intends.

## The fixes

| Found | Now |
|---|---|
| [The guard on logins kept writers from the primary](bugs/a-restarted-replica-kept-writers-from-the-primary.md) after a switchover, and gave a retired site's readers the wrong reason | Fixed |
| A site of real tables had its built-in enum functions altered, though it has no cut-offs | Fixed |
| Two hints and two known issues said "take it out", and named no command | Fixed |
| If the schema `tidemark` is dropped from a replica by hand, `enum_range`, `enum_first` and `enum_last` fail in that database | Open. A promotion restores them, as two switchovers showed. Drop the database instead |
| A pure function becomes `STABLE` on the replica if it has the word `FROM` and a table's name, as in `substring(iban FROM 5)` beside a table `iban` | Open. It is slower, and no reader can index it on a table of their own. A switchover restored it, and built the source's indexes on it |
| The look for changed owners of views and routines is part of every look at the source. With 2,000 views and 5,000 functions it took 7 to 14 ms, on busy cores | Open. Under logical decoding every commit waits for that |
| `COPY table TO` on a sealed source gives the rows as of the seal | Open. `COPY` runs no plan. Privileges and policies let a superuser pass, and change what the catalogs are compared by. Nothing was built |

A whole run of the tests showed half a transaction, when [a parent was opened over a partition that had left it](bugs/a-parent-reopened-with-a-partition-that-had-left.md). That race is older than these changes, and takes the walsender and a `DETACH` that fires no trigger.
The review inferred the same order from the log as the fix's author, and wrote nearly the same fix, which was dropped. The one that was kept passes over a partition that is closed.
By reading, that leaves a narrow case: the partition's own resync has begun before the older description, and ends before the next look. It was not tried.

`promote --source-lost` now exits with 0 when it leaves out a view that could not be printed. That is its documented answer for all that it lists as left out, and a restrictive policy that cannot be made still lets no row pass.

In two switchovers, a libpq writer with both hosts failed only while writes were stopped, for 2.8 and 2.3 s. All 28 tables were equal afterwards.

## Tests that became laxer

| Test | What is no longer shown | What still shows it |
|---|---|---|
| All, since their JVMs see two processors | The queues' client on more than one thread; more than two printing threads | `RestartTest.theSourceShutsDownAndCrashesWhileTidemarkIsAttached` now has 16 processors. Its load is too light for four printers |
| All that use `Replication`, by `IGNORE_SLOWNESS` and `WAIT_FOR_HEADS` | That a healthy node or head keeps its role in their situations | The scenarios, and the tests that ask for `leavingSilentHeads` |
| All that shared a server | The decoder among other tests' WAL and roles. Nothing asserted that, but it was a free fuzzer | Examples in `DecoderObstaclesTest` and `WalDecoderMemoryTest` |
| Scenarios and benches, whose nodes have no optimizing compiler | Races that only optimized code has | Unit tests, and the bench when it is run by hand |
| `DatabaseAccessTest` | That a password inside a URI stays out of the logs, since both came from the environment | Mended: the replica's URI now has it, in a file |
| `DefaultPrivilegesTest.onOneServer` | Its role loses a table before the promotion. Otherwise it may now read the promotion's records, which is intended | `OrdinaryOwnerTest` |
| `LargeSchemaChangeTest` | That a head can be installed with 450 locks. The new guards need more; PostgreSQL's default has some 6,400 | Its schema changes still get only 450 |
| The case `password_on_the_command_line_shows_for_a_moment` | It was removed, but its assertion would still fail: a refused argument is in the process list for a moment too | Nothing. The manual says so |
| `ReloadTest.aSiteTakesThePlaceOfTheFirst…` | That `run` goes on with a file that was rolled back. It now exits with 2, as intended | The same test expects that |

These are as strict as before: `ContentsTest`, whose failure after the fence now has another cause; `CutoffsTest`; `UpgradeTest`, which ignores only one time stamp more; `RowRunTest`; and the four known issues whose cases moved to what is still open.
`Logins.as` always waited while a query gave 40001, and now does so for a login too. `SplitEventsTest` has the check of the removed `EventBatchTest`. The simulation's new exception for closed tables applies only to real tables.
The promise check's judge excuses more errors of writers, but only during a switchover. Servers in memory lose nothing, since no test cuts the machine's power.

## Not tried

Clusters, shards and logical decoding under load; a source that reverts, which is what the second reading is for; sources before PostgreSQL 18; an aged source; the heap under a backlog.
The edits of a node's file, `retire`, the status's changes and the fix for a rebuilt copy's cut-offs were only read. Of the promise check's changes, only most of the judge was.
