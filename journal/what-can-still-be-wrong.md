# What can still be lost, wrong or leaked

**The aim:** no known way to lose data, answer wrongly or leak with the default settings and one fault. An entry that stays has to need more than that, or have an attempt that failed.
This goes through the README's list as it was at `dad63d284`. † marks what real tables cannot have. A verdict of *attempt* rests on what the linked entry records; none of those was run again.

## Fixed

| Entry | Now |
|---|---|
| An index keeps a replaced function's results | [Built again, or left out](bugs/an-index-kept-a-replaced-functions-results.md) |
| A plan counts on a dropped unique index or check | [Fixed](bugs/a-plan-counted-on-a-dropped-constraint.md). For the index it had needed no setting and no fault |
| † `pg_read_all_data` reads a new table's storage | [Fixed](bugs/storage-was-readable-before-its-row-security.md), and so is the stage of real tables |
| A user's index causes a resync | [Fixed](bugs/a-users-index-caused-a-resync.md) |
| 42501 in place of 40001 after an old disk, seen once | [Cannot happen on real tables](bugs/a-site-of-real-tables-denied-a-grant-while-it-was-filled.md) before they have been vouched for. The one sighting was not traced |
| Two ways in which keepers claim too much | See [the keepers](keepers.md) |

## Fixed on real tables

| Entry | On real tables | On row versions |
|---|---|---|
| [An old disk answers by old functions](bugs/an-old-disk-answers-by-definitions-that-read-no-table.md) | The extension refuses them to all but superusers | One fault. Attempt: a guard in every routine gave wrong answers on a healthy server |
| [A search that reads no table goes by the unaltered dictionary](bugs/a-readers-own-search-goes-by-the-replicas-dictionaries.md) | The extension refuses the search | Needs a superuser who alters PostgreSQL's own dictionary |

## What stays

| Entry | It needs | Verdict |
|---|---|---|
| [DDL beside a lock before a disaster](bugs/ddl-that-cannot-be-printed-holds-back-the-grants.md) | Rare DDL, another session's exclusive lock, and the loss of the source before that ends. The promotion names what it lacks | Attempt: a trigger that waits deadlocked the source, and holding the commit changed nothing |
| [`COPY TO` on a former primary](bugs/a-former-primary-answered-with-stale-rows.md) | A switchover, an old source without the library, and a dump that begins before it has become a replica | Attempt: a policy, revocations and a lock each let a superuser pass, or outlast the seal wrongly |
| [A server denies a name](bugs/server-denies-a-name-that-exists.md) | An empty server, which has nothing of Tidemark's. On real tables an old one gives 40001 | Attempt: refusing logins did nothing for an empty server |
| [A replica returns to a snapshot with its memory](bugs/server-that-goes-back-without-a-restart-answers.md) | One fault | Attempt: a lease refused readers in every outage, and the snapshot brings it back |
| [A revert splices a logical stream](bugs/a-revert-can-splice-the-replication-stream.md) | A walsender, a backlog, and a revert within 0.5 s that keeps the connection | More than the defaults and one fault |
| [DDL without a trigger under logical decoding](bugs/ddl-that-the-look-at-the-catalogs-misses.md) | A walsender, and triggers that are off or a race | The same, and an attempt |
| [Edited locale files or stop words](bugs/a-generated-column-outlives-what-proved-it.md) | An edit that PostgreSQL does not support under stored values | More than the defaults |
| [Everything is restored](bugs/lsn-goes-back-when-everything-is-restored.md) | Three disks that go back together | More than one fault |
| † [A cut-off lacks a table](bugs/a-cutoff-in-a-transaction-lacks-a-table-in-its-resync.md) | A migration inside the cut-off's transaction. Readers get an error | Attempt: a look at the commit failed the bank's closing |
| † [A promoted table ignores `as_of`](bugs/a-promoted-table-ignores-as-of.md) | A promotion, and a report that skips the call that a replica demands | Attempt: three, of which none refuses a superuser without a library |
| † [Today's types at a cut-off](bugs/a-new-label-shows-at-a-cutoff-without-a-guard.md) | A changed type, and a query that reads no table | Attempt: refusing the confirmation closed every table, and missed open sessions |
| † [A cheap operator sees unpublished rows](bugs/a-reader-can-have-its-condition-tested-first.md) | A reader who sets out to, on a table that it may read | Attempt: barriers made look-ups 30 to 120 times slower |
| † [A promotion runs computed code](bugs/promotion-runs-a-function-whose-name-is-computed.md) | `plain-role` | More than the defaults |
| † [`pg_read_all_data` reads unpublished rows](bugs/storage-was-readable-before-its-row-security.md) | That membership on the replica | More than the defaults |
| A stolen key cannot be revoked | TLS, and a theft | More than the defaults. All certificates can be made again |
| A job drops inactive slots; a needless resync, seen once | | Neither loses data nor answers wrongly. They are among [the stops and stalls](../docs/known-issues.md) |

## On aged servers

Source and replica were frozen, and taken to 50 million ids short of a lap, just before Tidemark started on real tables. A temporary call of `Counters` in `Replication.start` did that, [as before](bugs/a-revoked-grant-came-back-after-a-lap-of-ids.md).
15 tests passed once: `SourcesObjectsTest`, `ReplacedRealTablesTest`, `RandomRightsTest` with its source on 18, and three of `OldSnapshotsTest`.
Its other two failed, since the restarts end the transaction that they open beforehand. OIDs were not aged.
