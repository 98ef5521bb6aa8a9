# A reading of wide schemas and new storage

Someone who had written none of it read the changes from `076ea211` to `7f34b874`. **Nothing was run,** so each finding rests on the code alone. All three were then fixed as proposed, but for the head that holds no names. Each has a test that fails without its fix: in `SequenceLookTest`, `OwnersAmidALookTest` and `SchemaCostTest`.
No lost or wrong row was found, and no upgrade that breaks.

## Findings

### 1. A grant on a sequence is noticed only by luck

A sequence that a promotion may leave unset, with over 200 sequences. Sure. `KnownSequences.java:49`, `SequenceLook.takeSome`.

1. Tidemark may not read a sequence, so its mark is `UNKNOWN`. The operator grants `SELECT`, as the warning advises, and the warning ends.
2. A grant changes no row of `pg_sequence`. The unreadable ones are listed again in one look a second, and only if that look has them among those that are due.
3. An idle sequence is due in one look for each turn. At 40 looks a second it is listed in one turn of 40, which is some 25 minutes among 20,000 sequences.
4. Until then a promotion without the source has no evidence for it, unless the last reading covers the final LSN.

**Fix.** Count an unreadable sequence as `untraced`, like a locked one.

### 2. The tripwire can lose a change of owners

A leak until the next reading of the definitions, with 1,000 tables or more. Fairly sure; the window is small. `CatalogTripwire.java:155`.

1. `update` reads the invalidated tables and the owners' digest, and then those tables' versions. `REASSIGN OWNED` commits between the two queries.
2. All of that role's tables are among those that are read, as partitioned or newly vacuumed ones are. So the versions are new, and the digest is old.
3. At the next look the digest differs, but no version does. `hasOtherOwners` needs both, and the digest is overwritten.
4. `lookAtOwners` does not run, so the replica does not refuse the former owner.

**Fix.** Go by the digest alone. That costs one more look at the owners after a scan.

### 3. `plan` shows no tables for a schema that is too large

A misleading answer. Sure. `PlanPreview.java:60`, `EmptiedHeads.java:36`.

`inspect` then gives an empty catalog, and the refusal among its problems. Both callers take only the catalog. So `plan` exits with 0, and a head that returns empty during a full resync holds no names.

**Fix.** Raise the problems if the catalog was not read.

## What was suspected, and holds

| Suspicion | Why not |
|---|---|
| A look at some sequences vouches for WAL that it has not been told of | It holds only up to the end of its stretch, or to the look before. A walsender's commit makes the next look read all |
| A sequence's DDL is in the WAL before it is visible, and so is missed | Its transaction stays among the `definers` until a look's snapshot sees it |
| `setval` after `TRUNCATE ... RESTART IDENTITY` is lost | The restart names the sequence. It is locked until the commit, and so is due in every look |
| Without a scan, a schema's or a view's new owner is missed | `pg_namespace` is in the digest of the small catalogs, which forces a scan. Views and `SECURITY DEFINER` routines have their own digest |
| A transaction is visible before it has sent its invalidations | `versionsFor` goes on only once none that the snapshot sees has the lock on its XID, and otherwise scans |
| Reading ahead overwrites the block that is being decoded | The two blocks take turns, and a piece of the stream's own buffer is copied first. A gap inside a block is an error |
| `VACUUM FULL` or `CLUSTER` passes for new storage | Their TOAST chunks are logged without tuples, which spoils the storage, and their rows as whole pages |
| A materialized view's rows, or an excluded table's, are decoded as new storage | It has to be an ordinary table. A rewrite counts only for a published table, or an unlogged one that is selected and has no parent |
| Two attempts take different storage | The choice is stored before any frame has it. A new release takes none at or below what was queued |
| After an upgrade, an old report gains a key that it did not gain before | Only a report with `declarations` can, and older ones have none |
| Deleted duplicates break a gained key on `versions` | Only the index of the current rows is unique |
| An upgraded site is taken for real tables | What its database holds comes first, and an older data directory counts as `versions` |
| The limit on a schema's size refuses an upgraded replicator | It is part of `inspect`, which a sync and `check` call. A full resync is refused too, with the fix |
| The switchover's inventory sees the installation that now runs beside it | It leaves out Tidemark's schemas, and has no publications or replica identities |
| The installation's open transaction holds up the new slot | It commits before `start` does anything else |
| A run of keys passes a duplicate on the next page | Each key is strictly below the high key, and the search leads to the first leaf that can have it |
| A generic WAL record is replayed on a page without the marks of dead entries | At worst an entry stays unmarked. No live one becomes dead |
| A generation's rows do not fit the table that takes its files | `row_layout` is compared, and otherwise the rows are copied |

## Not read

The keepers, `WalTap` and `WalSupply`; the new printers of types; the extension's guards and `readers_settings.c`; `EarlyReading`, `OpenStream` and `EarlyLeader`; most of `PartApplier`; the rehearsals; `export`; the promotion's conversion; the migrations' scripts; the lab.
