# Checking the tests against the known defects

**Problem.** Schema tracking was rebuilt, and many tests changed with it. Nobody had checked that each known defect has a test, or that the changed tests are as strict as before.

**Defects without a test.** A first start under concurrent DDL (`FirstStartUnderDdlTest`), `resync` of a parent on shards (`ViewsTest`), and `resync` of a table that a plain role
may not read (`DatabaseAccessTest`). All three passed as they were written. The two bugs that used to survive `core`'s tests were planted again: a replay of what the snapshot already has fails two tests,
and a rewrite that is followed as a cast fails three.

**Two exemptions hid real bugs.**
- A plan that was pinned to PostgreSQL 18 hid [worse plans on older replicas](postgresql-versions.md).
- The fuzzer allows any lock that the trigger takes before `SET EXPRESSION`, since it cannot know the table's children. That hid a defect: `ALTER TABLE ONLY` waited for readers of children that
  it does not alter. The trigger's pattern also read the name `only_child` as `ONLY _child`, so the command failed with 0A000. The exemption stays, and `SourceInterferenceTest` now checks those locks.

**Tightened.** `QuarantineTest` retried a read after any error, even 42P01. It now retries only after 40001 and 40P01, except for the two views that the test itself drops. It also looked for a closed table in Tidemark's
log before the spare copies had reached the change. `ObstaclesTest` had lost its case of a change to `bigint` under a reader's row type, when that change began to cause a resync.

**Left as it is.** `messages-1.txt` changed without a new version, as `FormatsTest` allows until the first release.

## Tests that failed now and then
| Test | Cause | What was changed |
|---|---|---|
| `CheckAndPlanTest` counted a slot too many | On a busy server even a first start has a backlog, whose decoders hold temporary slots | The test first left out all temporary slots, which was less strict. It now counts them, and waits for them to go |
| `VerifyTest` got two LSNs for one | The collector changed a busy table's fillfactor. `verify` took that for DDL, and [compared the table again later](verify.md) | `verify`. `VerifyAcrossChangesTest` makes that change on purpose |
| `DemoTest`'s Ctrl-C never arrived | A shell starts a background job with SIGINT ignored, every descendant inherits that, and a JVM then installs no handler | The lab starts its processes through `env --default-signal=INT`, where `env` has that option |
| Seven tests on small virtual machines: "Address already in use" | Outgoing connections took their ports from 16384-32767 there. `PortBlock` assumed Linux's default range, so `tidemark run` could fail in the same way | `PortBlock` reads the range, and keeps out of it |
| The scenario `batch/leftovers` on two cores: only two batches were staged at once | The replica was 8 s behind, and a batch is open for 10 s. The test depended on speed | As in the other variants, the batches are kept open if the machine is late, which counts as a missed goal. All three must still be seen staged while one is open |
| `SchemaChangeTest.indexesComeAndGo` met a closed table | It altered a table just after its `VACUUM FULL`, which [is resynced](../docs/operating/schema-changes.md). Usually an index build in between took over a second | The `VACUUM FULL` comes last |
| `SchemaChangesUnderLoadTest` found four tables on a copy, not three | We first suspected a copy that was stuck inside a transaction. It was a new table of Tidemark's own, whose name began with `current_` like the storage of users' tables | That table's name |

**Static analysis once passed code that it had not seen.** It is part of compiling, and `./tidemark` compiles without it, so a `mvn verify` after that found nothing to compile.
A build without `-Dquick` now deletes the classes first. With a planted `==` on strings, a quick build and then `mvn verify` fails.

## The fault tests that changed for real tables
Someone who had written none of these changes read each against the test as it was.

| Test | Change | Outcome |
|---|---|---|
| `KillTest` | A reader may get "lost connection to parallel worker" | As strict. That is allowed only once the server has been killed, like the other errors of a connection that ends |
| The simulation's `ClosedTables` | Real tables may show a closed table once the queues have been full | **Laxer than the manual:** the exemption lasted to the end of the run. It now ends at the LSN up to which the server has recorded that it did not wait |
| `stall` | On real tables the status names the stalled channel, and not the positions | As strict as it can be: all channels stand at one LSN. The name must still have the lock's pid and table, and every other queue must go on |
| `in-step` | No channel need run ahead | Stricter: the skew has to be 0 in every reading |
| `crash`, the paused apply node | One node has all channels, and "it has noticed" means that it is up again | Weaker in one point: the woken node is not shown to work again, since it is rightly given nothing. That it changes nothing is checked as before |
| `batch` | Early writes are shown by a leader's lock and XID, and the middle of the batch by a worker that waits for its last row | No other session can count uncommitted rows. The first proof would pass for a leader that has written one row, as the former did. All promises are checked as before |
| `HalfCutLinksTest` | It detaches from `IGNORE_SLOWNESS` | As strict: that is its former set-up |
| `StoppedSourceTest` | The replica has the role `plain` | As strict: it gets past a new, earlier refusal to the one that it asserts |
| `OwnUpkeepTest` | It waits for the first sync | As strict for upkeep. DDL during the first sync is `FirstStartUnderDdlTest`'s |
| `GuardTest` | A long writer, and a staged race | Stricter. The 300 partitions that had found that race went back to the earlier 30 |
| The promise check's `operations.py` | `roll`, `grow` and `let_start` were removed | They moved to `changes.py`, the first and last unchanged. But `grow` now uses `reload`, so **no timetable grew a cluster in the released way any more.** `growth-by-roll` does |

## The changes from `63e3c377` to `a1f91074`
Every hunk that removes or alters a line of an existing test, fixture, scenario or check was read, but for the records of the formats. No test file was deleted. Most changes add cases or follow a signature. These allow more, or check something else:

| Test | Change | Why it stands |
|---|---|---|
| The simulation's `BatchAssignment` | An error in a batch that began before the gate starts it over, where it failed the run | So does the product, since those frames may never become durable. A broken invariant still fails the run, and the next try comes after the gate |
| The simulation's `OpenBatch` | A job may have a key once as replaced and once as made, and not only once in all | Rows that move are now folded into one job, so one may take the key that another leaves. The rows are compared as before |
| `WriteSchedulerTest` | A burst may take nine round trips, and is no longer sent at once | Sending it at once made all writes time out on a slow link. The test of that link now also runs without an earlier timeout |
| `WritingTest` | Tables with a deferrable key, a further unique index or an exclusion constraint are no longer refused | They are now written, which a new test shows |
| `RealTablesTest` | A reader under a policy gets its row, and not 42501. `promote`, `switchover`, `export` and `replan` are not refused | Policies are carried, and those commands work, with tests of their own |
| `WorkersTest` | A superuser does the maintenance, and the slot has a name of Tidemark's | An owner may no longer run those commands, which `GuardTest` asserts. Beside a user's slot no workers are used |
| `ArchiveTest`, `Launcher` | They run without an archive of classes | `ClassArchiveTest` has that |
| `SafeDropTest` | Further `REVOKE`s may cascade | They drop grants, and no data |
| `failover`: `node-killed`, `node-frozen` | Four losses by role, in place of each of the three nodes. `leader-frozen` is now `capture-node-frozen` | Every role is now certain to be hit, and each return is awaited |
| `DisasterTest` | Its second fixed round has real tables | The blackout on `versions` is left to its random rounds, which are run by hand |
| The promise check, rule 74 | It asks for a late `setval` only if a later commit was promoted | [That is the promise](promise-checks.md#the-timetables-of-the-work-on-growth). The reader of these changes wrote this one |
| `SchemaChangesUnderLoadTest` | It waits for each copy to have three tables before it compares them | As strict: the comparison is the same, and only no longer meets a table that is being dropped |

## The changes from `a1f91074` to `3ca87de0`
Someone who had written none of them read each, and rule 74. Nothing was run. `KeeperTest` and `SourcesObjectsTest` only gained cases.

| Test | Change | Outcome |
|---|---|---|
| `VerifyAcrossChangesTest` | It knows a waiting `verify` by `SELECT lsn FROM tidemark.consistent` | As strict. In `verify` only `PastSnapshot` sends that, after the source's snapshot, as it did the former query. No assertion changed |
| `BatchesTest` | The rows that are rolled back also go into a table without a key | Stricter: the same rows and assertions, and one more table |
| `SchemaChangesUnderLoadTest` | It waits for three tables on each copy | As strict, though it may now wait twice. A fourth table that stays still fails it |
| `tables-check/check.py` | `replan` gets `--yes`. Tidemark's sessions are ended before `amcheck` | As strict. Tidemark has been killed by then, and the rows have been compared |
| `tables-check/commands.py`, `switchover` | It waits for a background index before the first dump | As strict, but that wait has no limit |
| The same | It leaves out the site's lines with `pg_catalog.lo_` | **Laxer.** The seal rightly changes the privileges of those functions, but any other change to them passes too |
| The same | `verify --rows` in place of `verify` | **Laxer:** no index is checked after a switchover and its migrations. It should run the full `verify`, and allow only the GiST index's `incomplete`. It has since been made that strict, and passes. It is not in the suite |
| The promise check, rule 74 | It asks for the late `setval` only if the final LSN is past it | Right: the manual promises only one [before a promoted commit](../docs/operating/lost-source.md#sequences). The LSN is read one round trip after the `setval`, so a final LSN within that is promised and not asked. The record does not say when the question was skipped |

## Two reads of a table that was being dropped
`SchemaChangesUnderLoadTest` and `ManyPartitionsTest.aDumpRestores…` each failed once, by the same race. A dropped table's storage goes about a second after its commit, and both listed the storage tables and then read them.
`pg_dump` fails so beside any `DROP`, on the source too; on the replica that moment merely comes later. Both now wait for the storage to go.
The second therefore never dumps a replica that still has a dropped partition's storage, which it used to do by chance. Someone else has since read that change (`e0c23335`): it is as strict but for that chance. The wait has a limit, and no assertion changed.

## A keeper's log that was read too soon
`KeeperTest.aCommitThatHasLockedACatalog…` failed in a repeat. A keeper that streams without asking the database tries it again each second, and the test looked for that line in the log 0.9 s after the stream began.
It now waits for the line. Someone else has since read that change (`80ec8f3d`): it is as strict, since the same line must still come.

## The changes from `076ea211` to `634323e9`
Someone who had written none of them read every hunk that removes or alters a line of a test, fixture, scenario or check, but for the record of the stored JSON. Nothing was run. No test file was deleted.
Most changes add cases or follow a signature. These allow more, or check something else:

| Test | Change | Outcome |
|---|---|---|
| `DisasterTest`, the load | 100 to 500 transfers come before the fault, where it was 200 to 1,200. Batches and migrations go by transfers, and not by the clock | **A lighter load,** [to save processor time](keepers.md#disasters-on-real-processes), and not after a failure. A batch and a migration are now begun just before the disaster. The checks of the rows are the same. It has its former number of transfers again. The batches still go by transfers, since by the clock a busy machine got twenty |
| The same, the faults | A blackout cuts the power of real file systems, and kills the source last. The first fixed round has the oldest source, by TLS | Stricter where there are loop devices. Elsewhere a cut only kills, as before, and the test does not say so |
| `KeeperTest` | The deadlocks and the source's failover are tested on real tables | The same assertions, and more. They did not run on `versions`, and do again |
| `Drill` | It no longer names the layout `tables`, which is the default | **Laxer in one point:** the new cases of `SameMeaningAfterPromotionTest` would pass on `versions` too. `RealTablesFailoverTest` and `RandomSwitchoverTest` assert the layout |
| `CommandsOnRealTablesTest` | The export has `--privileges`, and is restored on a server without the library | Stricter for that export. The test no longer makes one without the option |
| `TailTest` | A rewritten table is no longer among those that are named | Right: its rows now come from the WAL, which is asserted. A renamed label takes its place |
| `TailTest`, `PhysicalDecodingTest`, `PrintedValuesTest` | `isbn13`, `regclass` and a very long XML declaration stand for what has no printer | As strict. The former examples are printed now, and compared |
| `ResyncBeyondTheQueuesTest` | It uses the walsender | As strict: otherwise its rewrite would need no resync |
| `LockedSecretTest` | Its table is made under `EXPLAIN ANALYZE` | As strict: the trigger now publishes the table of a plain `CREATE TABLE AS`, which left nothing to wait for. The assertion is the same |
| `BenchTest`, `DemoTest` | They ask for `versions` | As strict: that was the default. One test of each asserts the new default |
| `declared.sql`, `SameMeaningAfterPromotionTest` | They leave out Tidemark's own statistics objects | As strict for the users' |
| `SafeDropTest` | A `REVOKE` in Java may cascade too | It drops grants, and no data. The file is named |
| The scenario `switchover` | It also runs on real tables, and its audit finds those | Stricter |
| The simulation's `ApplyAssignment`, `BatchAssignment` | A table may fail for rows that are not in the queues | Only at a commit whose storage was chosen, and only `REWRITES` has such |
| The simulation's `Cluster` | In `REWRITES` the queues are not lost where the product would build the copies afresh | A gap of the new kind alone. The others are as before |
| The simulation's `Whole` | A table that is being renewed is compared, though it is closed | Stricter |
| `KeeperSimulation` | A commit may be missing if its role was exempt, and no keeper that was reached had seen that | Such commits are new in it. For the others it is stricter: a record has to be in the queues, and not only below their end. Each older fault is drawn a little less often |
| `tables-check/commands.py`, `switchover` | It leaves out only the seal's `REVOKE`s, runs the full `verify`, and limits its wait | The three remarks on it above are met |

The new integration tests were also read for races. None of these had been seen to fail:

| Test | How it can fail although the product is right |
|---|---|
| `DefaultLayoutTest` | `retire` empties `tidemark.serving` and replaces the guard in one commit. A read that is planned before that and gets its snapshot after it runs the former guard, whose 40001 does not say "retired" |
| `WideSchemaTest` | Its wait repeats a failed assertion, but not a read that gets 40001 |
| `TailTest` | It rewrote a table without knowing that the physical decoder was at work. It now waits for that. The reader of these changes wrote that wait, and did not run it |
| `SlotLostInSyncTest` | If the new slot is made between a checkpoint and the next look at the slots, the test invalidates that one too |
| `GenerationsTest` | With `evict-after` at a second, a reader that gets no processor for that long is ended at a takeover |

All but the last are mended as that reader proposed, except that `SlotLostInSyncTest` now knows the first slot by its position. Someone else has read those three changes. `WideSchemaTest` had then waited past any error, and now does so only for 40001.

## A sum of files that lost one
`TodaysDefinitionsTest.atACutoff` failed once in a whole run. To show that no table is rewritten, it compared the sum of all storage tables' file numbers, and that had *fallen* by one such number. A rewrite raises it, so a table had gone.
We infer that it was the former storage of `books`, which an earlier step had had resynced five seconds before. The test now requires each file to be one from before, and the two tables concerned to be among them. Someone else has read that: it is as strict for rewrites.

## The changes from `dad63d284` to `e00e1469d`
Someone who had written none of them read every hunk that removes or alters a line of a test or fixture. Nothing was run. No test was deleted. Of the promise check, only the judge and the list of lines that exist nowhere any more were read.
[The reading](a-reading-of-the-last-fixes.md) has the races.

| Test | Change | Outcome |
|---|---|---|
| `DisasterTest` | 200 to 1,200 transfers come before the fault again | Stricter: it undoes the lighter load above |
| `KeeperTest` | The deadlocks and the failover run in both layouts again, and three tests have further steps | Stricter. One ends with an assumption of PostgreSQL 17, after all its former assertions |
| `KeeperSimulation`, the faults | Disks are now replaced after a restore too, and a source is restored beside empty disks | Stricter. But no disk is replaced while a slot has been advanced by hand: **that pair is no longer drawn** |
| The same, the rules | A keeper without a slot may drop WAL. A commit that no disk has is given up if capture has warned | Both excuse only what the new faults bring. The former restore needed a slot and a whole disk on each keeper |
| The same, exemptions | A commit may be missing only if its exemption began after the last look, where it was any that no keeper saw | Stricter |
| `GuardTest` | A further schema, and further refusals | Stricter |
| `RealTablesFailoverTest` | The table that is left out is renamed, has row security and loses a type. The command is killed twice | Stricter. The former assertions stay, under the new name |
| `ClosedInTheTailTest`, `OperatingRealTablesTest` | They read the rows that were kept, and have row security | Stricter |
| `SourcesObjectsTest.aPlanThatCountedOnUniquenessDoesNotOutliveIt` | None | **It now proves less,** since no plan counts on that index in the first place. `PlannersTrustTest` asserts that |
| `BatchesTest`, `CommandsOnRealTablesTest` | The clean-up does nothing if the class has not started | As strict: a failed start fails the class |
| `DatabaseAccessTest` | Two blocks of the manual have changed places | As strict. All three still run |
| `ArchiveTest`, `AlertsTest`, `PartitionsTest`, `PatchedVersionsTest`, `StoredJsonTest`, `NewQueuesTest` | They follow a moved page, class or method | As strict |
| `SyntheticCatalogs` and four tests of the decoder | `pg_class` has `relchecks` too | As strict |
| `Replication`, `PlannedPromotions`, the simulation's `Queue` and `ReadsNeverGoBack` | Five methods are gone | Nothing called them |
| `layout-8.txt`, `json-8.txt` | Another order, and the fields of `UnvouchedSessions` | As strict. The records of the released formats keep all but a comment's path |
| `known-issues/run.py` | An open bug may be linked from `docs/known-issues.md` | Laxer in form only: the list has moved there |
| The promise check's judge | Rules have moved to other files. Promise 21, of a cluster that loses one machine, no longer holds for the one named `replica` | As strict for the older passes. Only a cluster with a single replica has that machine, and readers cannot do without it |

## A former owner that stayed refused

**Open, and not traced.** In the whole run of `5e5bac91`, `ChangedRolesTest.aRoleThatHandsOverInTheTransactionThatCreatesReadsNothingAsTheOwner` failed, on row versions. It had passed on `1322e927`, and the code that follows owners had not changed since.

A role creates a table and hands it over in one transaction, while the test's lock keeps readings of the definitions from being stored. The role is rightly refused until the next reading. It still got "the replica is catching up with a change of owners" three minutes after that lock had ended.
So the fault is the product's, and it refuses: nothing was wrong or leaked. One storing of a reading had met its lock timeout, and the node logged nothing. The source was idle. The following tests, which run DDL, passed on the same replica.

A loop of 36 repeats on an idle machine, which held the lock for up to 0.9 s, was answered within 4.5 s each time.
Our guess is that a reading which is stored late is taken for one that the copy already has, so that only further DDL brings the new owner. That is not confirmed. Neither the test nor the product was changed.
