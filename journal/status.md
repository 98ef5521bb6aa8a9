# Status

What is met, missed and not attempted since the first release, `c980b8b9`. [The index of bugs](bugs/README.md) has 614 fixed, 63 open and 5 unavoidable.

## No known lost row or wrong answer
| Goal | State |
|---|---|
| No open bug that loses data | **Met** |
| No open wrong answer, but for DDL that fires no trigger | **Missed by one.** [A source that is reverted with its memory can splice the stream](bugs/a-revert-can-splice-the-replication-stream.md). It takes three coincidences at once. Only a second reading of all WAL would end it, so it does not count as unavoidable |
| [DDL that fires no trigger](bugs/ddl-that-the-look-at-the-catalogs-misses.md) | Narrowed, and refused where the triggers are off by default. The rest needs the physical WAL |
| Each proof of "unavoidable" is checked independently | **Met.** Of six, one was rejected (the splice), and one had a part that was then fixed. For stored generated columns the proof holds only under logical decoding |
| `accept`, and the refusals of types, a plain role, another locale, `fsync = off`, poolers and mistaken patterns | **Met** |
| Sites wait by default, upgraded ones too; a promotion takes no choice by itself | **Met** |
| A requested resync loads in the background | **Partly.** It holds no site, but its table refuses readers meanwhile. So `MissedChanges` and `MissedReplay` stay until one job fills a second storage and switches at an LSN |
| A new table that cannot be replicated holds no site | **Partly.** It does hold one if the replica rejects its rows, if only a head cannot create it, or if it is a partition of a parent that was whole |
| Shards are gathered in a promotion; the writable head is gone | **Met** |
| A planned promotion exits with 0 only if it equals the source | **Met,** but for [an empty schema that was dropped](bugs/a-dropped-schema-stays-on-the-replica.md) |
| Definitions and sequences after a lost source | **Met.** DDL that [cannot be printed](bugs/ddl-that-cannot-be-printed-holds-back-the-grants.md) is reported, with exit code 1 |
| Those add no round trip for a commit | **Met,** but the look at the catalogs now also reads every sequence: 6 to 10 ms for 2,000, on a busy machine. That has to leave the commit's way with the look |
| Row security and column grants deny the roles that they limit | **Met** for the views and the storage. [`pg_read_all_data` still reads staged changes](bugs/a-reader-of-all-data-sees-staged-rows.md). After an upgrade the denial begins only once the backlog is applied |
| A skew in time is immune to a clock step | **Partly:** [not within a backlog](bugs/a-skew-in-time-is-loose-in-a-backlog-after-a-clock-step.md) |
| The fixes make the code smaller | **Missed.** `core` and `node` gained 12,700 lines and lost 5,500. `Admissions` stays beside the [receipts](receipts.md) |

## Upgrades in place
**Met.** `UpgradeTest` upgrades a real installation of `c980b8b9`, single and sharded, with a backlog, a staged transaction and a closed table, and kills it amid the migration.
[migrations.md](migrations.md) says how to add a step. After any change to what is stored, run `./run-tests 'StoredJsonTest,StoredLayoutTest,UpgradeTest'`.

- No step rewrites a znode yet, so `StateStep` is untested. So are a backup of format 5 that is restored later, and the physical decoder across an upgrade.
- The new `promote --source-lost` makes less of a replica of format 5 than the old one did. It refuses for an unknown partition, and only advises the old one for unread renames.
- A view that cannot be made again keeps its old definition until a resync, and only the log says so.

## The workload `core`, and the quick loop
**Met.** [`core`](core-workload.md) runs from PostgreSQL and from the generator, with no wrong read in six runs. Its lag is the starting point for speed work.

- The generator's `core` has no DDL, partitions, key updates, enums or unchanged TOAST. PostgreSQL commits at most 308,000 of its rows a second on 32 cores.
- The batch on `core` has no usable figure. On 2,000 tables the replica never caught up, so the final comparison did not run. Shards were not tried.

`./run-tests NAME` builds and runs single tests, `mvn test` tries a few seeds, and only `mvn verify` does the full search. **The quick loop has no figure from a quiet machine,** so its goal is not shown to be met.

## Speed: not attempted, and what the fixes have added to it
[Three runs of `bank`](baseline.md#what-the-fixes-after-the-first-release-cost) could not tell the lag from the first release's. Two of the drains were 13% slower.

- **With Tidemark attached, the source's own commits on `core` have a p99 of 0.5 to 4 s,** where it is 12 to 18 ms beside a standby. The cause is unknown. Suspects: the event trigger's work while
  DDL holds its locks, and the disk that source and replica share.
- [DDL on the source takes about three times as long](definitions-with-the-commit.md), since the trigger prints the changed definitions.
- A single server that waits commits twice for each published LSN, and waiting is now the default.
- Capture has a session on each copy for its receipts. Workers wait up to 5 s for it to see a copy that has returned. No failover was timed since.
- The gate's publishing session also looks at `fsync` and the settings every 2 s.

## Not attempted
Capture from the physical WAL, apply on many tables, the batch, slow and half-cut machines, reports and cut-offs, switchover, growth, and the proofs on separate machines. Of the
manual, only the README's known issues, the changelog, and the pages that the fixes outdated are rewritten.

## What was run
| What | On | Result |
|---|---|---|
| `.ci/run`, on an overloaded machine | `8d57c05e` | **Failed** in 3 of 1,295 integration tests. Two are `QuarantineTest`'s, whose readers did not expect their sessions to be ended; in `StoppedSourceTest` an `accept` did not reach the command. Those were mended and run alone, with no change to the product. **The whole was not run again** |
| The cases of the open bugs | `6c102fe0` | 81 of 82 as expected. `run_starts_on_a_full_disk` lacked `--accept fsync-off`, got it, and was run alone |
| [The promise check](../docs/promises.md) | `8d57c05e` | No wrong read and no loss. It still exits with 1, for the known issues behind promises 12, 22 and 43 |

Of the promise check: 13 promises were not exercised, nor was the choice that `--source-lost` asks for. Three changes to the check itself were not read independently. Once, after a power loss
and a partition, a head refused for 12 s longer than the others. Why some earlier runs did not catch up is not proved; in one, capture scanned the same 180 MB seven times.

Not run: the long fuzzer runs, more seeds than the suite's, PostgreSQL's regression scripts as the source, and the random plans against the views' guards.

Each new mechanism was attacked once by someone who had not written it. That found two losses, at least six wrong answers, three leaks of rights or rows and several stops, all fixed. **Those fixes were not attacked in turn.**

## Changed tests
Each change that was made with a fix was read independently, and three lost checks were restored.
- **Laxer:** `Replication.eventually` retries 57P01, which can hide a session that is ended wrongly; `StandInsTest.everydayMigrationsEndNoSession` guards that. `StubbornWriters` no longer poses as Tidemark
  under Tidemark's own role. One case of `VerifyTest` uses `--rows`.
  `QuarantineTest`'s readers try again when their session is ended, at any step. Sessions are ended in more steps than the one that replaces a stand-in type; which ones was not traced.
- **Not read independently:** `QuarantineTest` (above), `DatabaseAccessTest` and `StoppedSourceTest.oneThatIsInterrupted…` (an `accept` line each), `RowsElsewhereTest`, `SyncInterferenceTest` (another index), and `Promotions` and
  `UpgradeObstaclesTest` (exit code 1 for withheld grants).
- **Not seen failing without their fix:** the tests of gathering, of the closed source and of `MissingTableTest`'s first cases, for which the old cases of the open bugs had shown the failure; and a few small ones.
  `ScanCheck`, and a promotion's refusal to upgrade another replicator's server, have no test of their own.
- `RestoredShardedSiteTest.aCopyOfAnotherHistory…` failed twice under load with a lost row. That was [a fault of the system](bugs/a-copy-amid-a-lost-commit-handed-over-its-row.md), and is fixed.

## Noticed, with no entry or case
- TimescaleDB makes no hypertable of a table that Tidemark has published. Citus was not tried. Beside unpublished inserts, an HNSW search found 7 of the same 10 rows.
- `TZ=IST` still prevents every connection. `ZonelessLogin` edits the driver's login to learn the source's time zone, and is untried with GSS.
- A client with Tidemark's role and application name survives the stop of the source. `promote --replica COPY` tells no other server. On PostgreSQL 19 a domain's check can stay `NOT VALID` after a lost source, which the report lists.
- A renamed role keeps or lacks its limits for up to ten minutes. A site that waits also waits for a reader that cannot be ended, and `verify` cannot read it meanwhile.
- `verify` exits with 1 beside a duplicate index, or a user's index with a function, since it cannot read those.
- With a plain role, a view that is given to a superuser stops publishing until it is given back.
- `SequenceLeaps` and `ReceiptKeeper` are not under the simulation. No test restores a machine's real memory.
