# The older tests on real tables

Real tables are to be the default, so they have to be as safe as `versions`. Most tests were written for that layout and had never run on the other.
Both suites ran once, at `076ea211`, on a machine with a load average of 80 to 150.

## The known bugs of the other layout

These are 97 cases of lost data, wrong failovers, LSNs that went back, and rights. 15 do not apply: they need shards or heads (8), an upgrade from the first release (6), or pgvector (1, not run). **78 of the other 82 passed.**

| Case | Verdict |
|---|---|
| An index on a function that follows the time zone | **A fault,** [fixed](bugs/real-tables-indexed-in-utc.md) |
| A member of a policy's role, granted only on the source | Gets 42501, [as documented](../docs/reading/reports.md#row-security-and-column-grants). The case stops in its set-up |
| A wait for an LSN from before an offset | [Open on both layouts](bugs/waiting-for-an-lsn-from-before-an-offset-times-out.md) |
| The way back to 15 after `GRANT ALL` | Its server of 18 had no library yet. The same way is in `SameMeaningAfterPromotionTest`, now on both layouts |

## The integration tests

65 classes of `security`, `source`, `recovery`, `ddl`, `data` and `promotion` ran with `TIDEMARK_LAB_LAYOUT=tables -Dpostgres=18`. **293 of 388 tests passed.**
So did every test of `RandomRightsTest`, `SandboxTest`, `SearchPathTest`, `ReusedNumbersTest`, `DatabaseAccessTest`, `IndexFunctionsTest`, `LostHistoryTest`, `SplicedStreamTest`, `SilentRollbackTest`, `SourceFailoverTest`, `SourceFaultsTest`,
`RestartTest`, `RestoredClusterTest`, `HostileDdlTest`, `OldSnapshotsTest`, `UnreportedDdlTest`, `ValuesTest`, `OwnTypesTest` and `UnusualTablesTest`.

### Faults: 10 tests

| Tests | Kind | Fault |
|---|---|---|
| `SameMeaningAfterPromotionTest`, 2 | Wrong answer | [Indexes were computed in UTC](bugs/real-tables-indexed-in-utc.md) |
| `ReadersGrantsTest` | Leak | [A column's grant passed to the column that took its name](bugs/a-replaced-real-table-gave-a-grant-to-another-column.md) |
| `SameMeaningAfterPromotionTest`, `ReplicaRemainsTest`, `ReadersMeanwhileTest` | Lost rights | [A promotion lost the grants that roles had passed on](bugs/a-promotion-of-real-tables-lost-passed-on-grants.md) |
| `SchemaChangeTest` | Stop | [A new label stopped a site that waited for a closed table](bugs/a-new-label-stopped-a-waiting-site-of-real-tables.md) |
| `WhatIsLeftOutTest`, 2 | Stop | A child that allows nulls in its parent's key, as before 18, could not be attached. It now has `NOT NULL` there. **A null in it still closes the table** |
| `RebuildTest` | Missing index | [`create_index` did nothing](bugs/a-declared-index-was-not-built.md) |

All are fixed. None had shown in the tests that were written for real tables, which had the same authors' blind spots.

### Differences that stay: 12 tests

| Tests | On real tables |
|---|---|
| `DefaultPrivilegesTest`, 2 | A `USAGE` that was granted on the replica stays with the old name of a schema that the source renames |
| `DefaultPrivilegesTest` | Everyone may read `tidemark.real_tables`, which the guard does as the reader |
| `FullResyncTest`, `OpeningTest`, 2 | During a sync or rebuild a reader can get 42P01 or 42501 for 40001, and 40001 for 42501 |
| `ChangedRolesTest` | A role whose memberships differ from the source's gets 42501 under row security |
| `UsersCodeTest` | A schema has the source's owner from the start, who can use what a superuser of the replica puts there |
| `UsersCodeTest` | A replica's table that has given way to one of the source's stops a promotion after a disaster, and not just that table. The error names the fix |
| `MissingTableTest`, 2 | [No last whole rows are kept](../docs/operating/lost-source.md#tables-that-are-missing) |
| `LargeSchemaChangeTest` | A transaction's DDL has to fit into the lock table at once, as on a standby |

### They do not apply: 73 tests

| Why | Such as |
|---|---|
| They stage their fault by locking, altering or writing a replicated table on the replica, which the guards refuse. So is the attack that some of them try | `SourceLostTest`, `ReplicaUsersViewsTest`, `ResyncTest`, `QuarantineTest`, `HalfMadeMigrationTest` |
| They read the storage of `versions`, or a table during its sync | `ResumptionTest`, `ResumptionAfterARestoreTest`, `TablesTest`, `WritesTest`, `HiddenRowsTest`, `OpenBatchTest` |
| They hold up a statement that only `versions` runs, or expect it to leave out what real tables have | `DuringConversionTest`, `RowsBesideDdlTest`, `ContentsTest`, `PartitionKeysTest` |
| They need cut-offs, or a role that is no superuser | `SwitchoverTest`, `WhatIsLeftOutTest` |
| They need a release before 17, which `-Dpostgres=18` took away | `PartitionKeysTest`, `ReplicaRemainsTest` |

**Such a test shows nothing about real tables beyond the line at which it stops.** These verdicts rest on each failure's message and that line.
One reader got `FATAL: cache lookup failed for function` as it logged in while a promotion dropped the login trigger. That race is PostgreSQL's, and is in both layouts.

## In the suite for good

`SameMeaningAfterPromotionTest` runs its expressions and its rights on both layouts. `ReplacedRealTablesTest` has the label, the grant and the child. `ClusterOfRealTablesTest` runs `reload`, `replan`, `retire` and `destroy` on three nodes, under writes.
