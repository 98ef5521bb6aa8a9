# Tracking the schema by its state

This design replaces the way in which [schema changes](schema-changes.md) were detected at `995185f`. The barriers at which a replica applies them are unchanged.

## The problem
When we tried it with the DDL of real databases, Tidemark showed half of a transaction (a hold without its posting), kept wrong values while the status looked healthy, deadlocked
transactions on the source, and stopped permanently on legal statements. Thirty-two cases failed, from four causes:

| Cause | Example |
|---|---|
| The trigger ran `ALTER PUBLICATION` on one publication, whose lock lasts until commit | Two transactions that create tables deadlock. Under a `lock_timeout` the new partition is silently left out |
| The trigger guessed from a command's text, and kept state in a setting between events | `USING` inside a function, or DDL nested in a rewrite, left old values on the replica |
| One relation's description made claims about others | `INHERIT` did not lock the grandchildren, so they were missing from the new parent |
| Anything unexpected stopped capture | A row that another trigger wrote before ours had described its table |

## Publishing a new table
The options were weighed from PostgreSQL's source code. Only the last was built.

| Option | Verdict |
|---|---|
| `FOR ALL TABLES` or `FOR TABLES IN SCHEMA` | No lock and no gap, but it fails dangerously: every table without a replica identity refuses updates, also one that no trigger saw (`EXPLAIN ANALYZE CREATE TABLE AS`), an excluded one, and on 18 a keyless one with a virtual column, which no identity can cure |
| `FOR ALL TABLES` for inserts only, and the rest added later | An update in between leaves no trace, so the table would have to be closed all the same |
| Add the table from Tidemark's own connection after the commit | Safe, but every new partition closes its parent for a moment. Kept as the fallback |
| Always write `pg_publication_rel` directly | No lock and no trigger, but only for a superuser, and no administrator wants it as the rule. Kept as the last resort |
| **A pool of 32 publications, each tried with a lock timeout of 1 ms** | Chosen. A table that cannot be published is closed, and never makes a statement fail |

Users' event triggers are kept from firing by `event_triggers` from 17 on, and by `session_replication_role` before. The second resets the
session's plan cache, so it is set only if there is such a trigger.

A table's former replica identity used to be recorded on an empty type, and each dropped table left two types behind. It is now the comment on the table's array
type, which is dropped with the table.

## Judging a change
The trigger sends a description of each relation's current state, and `CatalogUpdater` works out what changed. Four rules replace the special cases.

1. **A description covers only the relation itself:** its columns, its direct parents and the OID of its schema. A parent's children, and qualified names, are derived in `core`.
2. **A description counts only if its snapshot saw the relation's last change.** That one check covers `REPEATABLE READ`, and lets Tidemark compare the schema from
   its own connection without locks. It replaces `outdated.sql`, which could not see a row that was inserted after the snapshot.
3. **A new filenode closes the table unless no column was touched.** The catalogs do not record `USING`, so changing `int` to `bigint` now causes a resync. Before,
   it held up all tables for 12.3 s on 5 million rows; now it closes one.
4. **A row that does not match its table's description closes the table** when its transaction commits.

The trigger still reads `pg_locks`, but only to know where to look when a command may have gone through partitions or dropped an index. Walking
`pg_inherits` instead finds neither a partition that was just detached nor one that is newer than the snapshot, and costs time for each partition at each `ATTACH`.

Three commands need something done at their *start*, when a trigger knows only their text: `SET UNLOGGED` (and `SET EXPRESSION` on 18), `DETACH CONCURRENTLY` and
`DROP INDEX CONCURRENTLY`. Matching the text only ever closes a table, so a false match costs a resync.

## Wrong guesses
- That the trigger could unpublish a table at the start of `DROP INDEX CONCURRENTLY`. That command refuses to run in a transaction that has written anything.
  Setting `FULL` on such tables beforehand would make every update write more WAL, and change the outcome of `DROP NOT NULL`. So the trigger asks Tidemark's
  own connection through an advisory lock, and waits.
- That a column's `xmin` and `cmin` together prove it untouched. DDL nested in a rewrite describes the table halfway, with the new column and the old file;
  the final description then differs only in the file. So a column that the transaction itself wrote proves nothing.
- That `VACUUM FULL` touches no column. It clears `atthasmissing`. Where a column has a default, the OID of that stands in for its `xmin`.
- That capture may drop the rows of a closed table. In a streamed transaction, the table can be closed at the row and open at the commit, or the reverse.
  Rows that match the table's description are now passed on, and the workers drop them.
- That a mismatched row could raise its barrier at once. A restarted capture must raise the same barriers as the one before, but perhaps only one of the two sees the transaction streamed.
  That is why the table is closed at the commit, and why a resync waits for the table's writers *before* it begins.
- That a logical message stays ahead of the rows written after it. Replicating PostgreSQL's own regression suite lost a row: logical decoding files a message under the LSN at which it
  *ends*, which is where the next row begins, and merges subtransactions by LSN. An empty message now follows each of Tidemark's messages. Also, if a row arrives for an unknown table that then becomes known in the same transaction, the table is closed.
- That the old `lock_briefly` was harmless. It waited for `ACCESS EXCLUSIVE` while it held `SHARE UPDATE EXCLUSIVE`, so a reader that went on to alter the table
  deadlocked with it. It now holds no lock while it waits.
- That Tidemark's own connection could check a table's replica identity first and lock the table afterwards. A user's `REPLICA IDENTITY DEFAULT` came in between,
  and that user's next `DELETE` failed. Tidemark now checks again under the lock.
- That deleting a table's row from `pg_publication_rel` cannot conflict with anything important. Without the table's lock it deadlocked with a `DROP TABLE`, and a table
  that took over the name during the wait stayed published. The trigger now first takes the lock that `SET UNLOGGED` will take, by name and under the user's timeout.
- That closing a parent is enough for `DETACH CONCURRENTLY`. A description that was read before that commit, and written after it, opened the parent again
  with the partition in it. The trigger's message now also counts as a change to the parent, so such a description is out of date by rule 2 above.
- That a composite's `CREATE TYPE` statement says all about it. `DROP ATTRIBUTE b, ADD ATTRIBUTE b int` leaves the statement as it was and the values null.
  The attribute numbers are now compared too.
- That a generated column always equals its expression. PostgreSQL 15 lets an `UPDATE` of a parent assign it in a child. Such a child is closed.

## What it costs
We measured on PostgreSQL 15 with fsync on, on an otherwise idle machine of 32 cores, beside an identical database without Tidemark. [The script](experiments/ddl-cost) has the commands.

| | Without | With | Goal | `995185f` |
|---|---|---|---|---|
| 150 tables and 1,950 statements, three runs | 1.52, 1.87, 2.07 s | 4.51, 5.07, 5.57 s: **2.7 to 3.0 times** | 3 times | Not done after 75 s, in all three |
| Their WAL | 7.7 MB | 10.1 MB: 1.3 times | 2 times | |
| One `ALTER TABLE` among 2,000 tables, six medians | 0.4 to 0.5 ms | 1.3 to 2.0 ms | 5 ms more | |
| The same as the first DDL of its session | 1.3 to 1.6 ms | **20 to 23 ms** | Missed | |

The goal for loading the schema (the first row) is missed in these cases:
- After the trigger had learnt to follow [names in values](names-in-values.md) and [generated columns](generated-columns.md), three runs on another machine took
  7.4, 8.1 and 6.5 s against 2.6, 2.6 and 2.2: **2.85, 3.10 and 3.03 times**, with 1.32 times the WAL.
- On 4 cores that the source shares with Tidemark and the replica, 3.8 times (one run). In the source's processor time alone, which counts without fsync, 4.7 times.
- In one transaction, 5.7 times on those 4 cores. `pg_lock_status()` copies every lock, and such a transaction ends up with thousands. It is the only way
  found to learn the present savepoint's transaction id.

A session's first DDL pays for compiling the trigger's functions and planning their queries; planning the description alone takes 4.6 ms. What was tried:
index probes in place of joins, a second plan that leaves out all that only rare columns need, and a start trigger that looks at the text before it calls anything.
No trigger that describes a table in PL/pgSQL is likely to meet the goal there. In the processor time of a session's first `ALTER TABLE` (medians of 20),
an empty trigger adds 2.0 ms, one that logs only the table's OID 2.2 ms, and one that logs its bare columns, indexes and parents 4.8 ms. The last has no signature,
savepoint, publication or type yet. Tidemark's added 22 ms in that run, spread over a dozen statements, of which the description is half.

Three ways to learn the savepoint without `pg_lock_status()` were weighed, and none was built:

| Way | Why not |
|---|---|
| `INSERT ... RETURNING xmin` into a table of Tidemark's | The lock on that table lasts until commit, so a database-wide `VACUUM FULL` and users' DDL would wait for each other |
| The newest `xmin` among the table's catalog rows | A command that only deletes rows (`DROP CONSTRAINT`, `NO INHERIT`) would get an earlier savepoint, and its description would survive a rollback |
| Any transaction id that is at least the savepoint's | Enough for rollbacks that PostgreSQL reports, but [silent ones](silent-rollbacks.md) are found by asking for that very id's status |

`CREATE TABLE` and `ADD PRIMARY KEY` account for nearly half of the remaining cost of a schema load: each changes the replica identity, and the first also changes a publication.

**The replica was much slower than the source at DDL** until it made [changes in groups](ddl-in-groups.md): about 30 ms for each statement. On 4 cores it finished the schema load above 58 s after the source, and 70 s after it when the load was one transaction.

## PostgreSQL's regression suite as the workload

Each file runs on a replicated source and on a twin without Tidemark. After each, the errors are compared, the replica has 120 s to catch up, and every table is read on both.

| Source and replica | Files followed | Wrong tables | Closed at some time |
|---|---|---|---|
| 15.18, with either decoder | 217 of 217 | None | `gtest_normal`, `gtest_normal_child`, `gtest_normal_child2`, `gtest_tableoid` |
| 19.0 | 245 of 245 | None | In `generated_virtual_tests`: `gtest1`, `gtest1_1`, `gtest1_y`, `gtest3`, `gtest3a`, `gtest20c`, `gtest20d`, `gtest21b`, `gtest22c`, `gtest27`, `gtest28a`, `gtest28b`, `gtest29`, `gtest30`, `gtest30_1`, `gtest_child`, `gtest_child2`, `gtest_child3`, `gtest_parent`, `gtest_tableoid`, `gtestnn_child`, `gtestnn_childdef`, `gtestnn_parent`, `gtestx`, `gtestxx_3`, `gtestxx_4`, `gtesty` |

[generated-columns.md](generated-columns.md) says why. Only `publication` has other outcomes on the source: some twenty statements that are meant to fail for want of a replica identity succeed.
Since [a column that names a role is refused](bugs/a-value-showed-a-roles-old-name.md), a fifth table of 15 stays closed: `tab_core_types` has an `aclitem` and a `regrole`.
The suite and `psql` must be of the server's release. The `hash_part` of 15.19 crashes 15.18, and the `psql_pipeline` of 19 never ends under the `psql` of 15.

An earlier run had ended at `alter_table`, where the replica seemed to have stopped. It had not: on starved cores it needed 164 s, and its consistent LSN moved throughout. Sampling its
sessions showed much of the time going to two tables with a `regclass` column, which got new storage at every drop of any other relation, although they were closed and empty already.
They are now left alone. That file still takes the replica 45 s on four shared cores, against 4 s on the source, because a table in quarantine
[rules out groups](ddl-in-groups.md#what-is-left) and has each catalog stored whole.

## The known defects, and their tests

Before the redesign, 32 defects were each written down as a case that fails on `995185f`. Each was checked against the body of a test. Unless a class is named, the test is in `SchemaTrackingTest`.

| Case | Test |
|---|---|
| A hold without its posting; `ATTACH` under a lock timeout; a wait for an unrelated transaction | `aNewPartitionIsReadableAtOnceBesideOpenTransactionsThatCreateTables`; the last also `SourceInterferenceTest.createMoreTablesThanThereArePublications` |
| `INHERIT` with grandchildren | `grandchildrenComeAndGoWithTheirParent` |
| DDL inside a rewrite | `aRewriteIsNoticedWhateverDdlRunsInsideIt` |
| A rewrite beside another event trigger; a column added to an audit table | `anotherEventTriggerMayRunDdlAndWriteToTheAlteredTable` |
| A table made under `EXPLAIN ANALYZE` | `theComparisonFindsWhatNoTriggerReported` |
| A partition made, and a label renamed, in an old snapshot (two cases) | `anOldSnapshotNeedNotKnowWhatOthersDidMeanwhile` |
| A comment taken for a command | `aCommentThatLooksLikeACommandLosesNoRow` |
| A change of type that respells | `aChangeOfTypeWithoutARewriteCanRespellTheValues` |
| A column generated from `tableoid`; one generated under another locale | `LocaleTest.aLaterTableIsClosedOnlyIfItsGeneratedColumnWouldDiffer` |
| A head with another collation | `LocaleTest.checkRefusesSuchAColumnAndAHeadThatSortsUnlikeItsShards` |
| `SELECT FOR SHARE` loses rows | `ViewsTest.rowLocksAreRefused` |
| A promotion widens privileges | `DefinitionsTest.aPromotionGoesByTheLastReadingAndWidensNoPrivilege` |
| The source deadlocks | `SourceInterferenceTest.createTablesCrosswise` |
| DDL floods the WAL | `SourceInterferenceTest.assertLittleWal` |
| The source refuses updates beside an event trigger | `SourceInterferenceTest.aUsersEventTriggerSeesOnlyTheUsersCommandsInTheirTransactions` |
| The source refuses updates while an index is dropped | `SourceInterferenceTest.dropTheIdentityIndexUnderAReader` |
| A schema renamed under a shared type | `aRenamedSchemaTakesItsTypesFromOtherSchemasTablesToo` |
| A key that names a dropped table | `QuarantineTest.missingRows` |
| Tables without columns | `tablesWithoutColumnsAreFollowed` |
| A wide table without a key | `ViewsTest.aWideTableWithoutAKeyIsFollowed` |
| A collation of one's own | `OwnTypesTest.valuesReadTheSameAndTheOperatorIsTold` |
| A byte with no UTF-8 form | `EncodingTest.inTheInitialSyncInTheStreamAndInAResync` |
| One's own view on a widened table | `ViewsTest.ownViewsSurviveChangesToOtherColumns` |
| A column added to three years of partitions | `LargeSchemaChangeTest`, with 40 partitions and a lock table that is smaller in proportion |
| Readers starve a schema change | `ViewsTest.readersCannotStarveAChange` |
| The resync of a parent on shards | `ViewsTest.aParentWithRowsOfItsOwnOpensAgain` |
| A resync waits for another database | `ResyncTest.onlyATablesOwnWritersAndFailuresKeepItClosed` |
