# A reading of the spares, the keepers and the commands

Someone who had written none of it read the changes from `63e3c377` to `3ca87de0`. **Nothing was run,** so each finding rests on the code alone, and none has a test. All four were open when this was written; 1 and 2 [are fixed](bugs/a-restored-source-could-take-the-keepers-commits.md), in other ways than proposed here.
No lost data, wrong answer or leak was found on the default path: the layout `versions`, without keepers.

## Findings

### 1. A keeper drops the WAL for which it has refused a restored source

Lost data, with keepers only. Sure. `Keeper.java:105-107`, `WalReceiver.java:213`.

1. The source is restored on the same timeline, and has no slot of Tidemark's: a base backup was simply started, or the slot has been dropped or invalidated since.
2. The keepers refuse it, as they should. They have the only copy of the last acknowledged commits.
3. The operator clears `synchronous_standby_names`, and the source writes until it is 64 MB past the keepers' end.
4. Without a slot, `needed` is the end of the source's WAL. So `startWith` takes the keeper for one that is far behind, and gives `StartOver` with no comparison. `decide` looks at the known difference only after a `GoOn`.
5. `KeeperDisk.start` deletes the WAL and the readings. Nobody has run `resync --all`, and nothing is saved, since the timeline is the same.

A login without SQL does the same even if the slot is there: with any finding, `examineBlindly` gives the end of the WAL as `needed`.

**Fix.** In `decide`, answer a known difference with `afterDifference`, whatever `startWith` has said. Store the refusal, so that it outlasts a restart and a login without SQL, and so that one for a shorter WAL counts too.

### 2. A keeper with an empty disk hides the sessions that wait for no keeper

A false claim, with three keepers or more. Sure. `KeeperQuorum.java:132-135`, `KeeperSession.java:121`.

1. `synchronous_commit = off` is reset for a role, and its pooled sessions keep the value. Every keeper names them in its rule, whose `since` is L1.
2. One keeper returns with an empty disk, or is added. It has no former rule, so its first names no session. That one's `since` is a later L2.
3. `lastRules` takes only the rules with the highest `since`, which is the new keeper's.
4. `doubts` is empty. A promotion claims every acknowledged commit, though those sessions' last ones may be missing. That lasts until one of them ends, which gives the other keepers a later rule.

**Fix.** A rule that is not `changed` must not replace one that names sessions. Have `lastRules` also return the latest `changed` rule, if that names any.

### 3. Any reader can meet the conditions of `is_restoring`

A wrong answer, on real tables only. Fairly sure; the window is small. `extension/tidemark.c:143`.

1. A restore of a replica's dump has made the grants, and has not refreshed `restore_has_finished`. That is a moment, or for good if the restore has stopped at an error.
2. A reader sets `check_function_bodies = off`, as anyone may, and calls a `SECURITY DEFINER` routine that a superuser owns.
3. `superuser()` asks about the routine's owner. So the guards are off in it, and it reads the dump's rows where it should raise 40001.

**[Fixed](bugs/a-reader-could-pass-for-a-restore.md)** by requiring `superuser_arg(GetSessionUserId())` as well.

### 4. A request for an index is not renumbered

[Fixed since.](bugs/a-declared-index-was-not-built.md) A missing index, and no wrong row. Fairly sure. `renumber.sql:18`, `OwnSettings.java:58`.

A read-only session leaves its `create_index` in a table of its own, until `DeclaredIndexes.reconcile` takes it. A switchover renumbers only `declared_indexes`, and a new site gets only that table's rows.
So a request that is still there has the old source's OID afterwards, and is never built.

**Fix.** Call `take_index_requests()` before the renumbering, and read `index_requests()` for a new site.

## What was suspected, and holds

| Suspicion | Why not |
|---|---|
| Frames of formats 5 to 7 no longer read, or their offsets move | `OpenStreams` has a flag of its own. Without it a frame has its former size, and its own attempt numbers its streams |
| A spare leaves out rows that no queue has | A channel gets nothing until its tally equals the queue's, and a commit before that ends the attempt. A walsender's event that comes first rolls the inherited streams back |
| A spare goes on with another server's WAL, or past a commit that is needed | `continues` compares the server's start and the slot, and `canServe` the position |
| A leader that only seems dead is replaced unsafely | The lease still counts from the last heartbeat, and the queues are fenced as before |
| A send window stops a queue for good | It has a floor, and an empty one admits any frame |
| `SocketDiagnostics` reads the wrong fields, or trusts a closed socket | The offsets are those of `inet_diag_msg`. No inode, or any error, is a refusal |
| Another user can plant an archive of classes, or an old one spoils `--json` | The folder and its parent must be private, and the JVM's messages about it are off |
| `_tm_guard` survives a promotion, or runs for Tidemark's writes | `withdraw_all` removes it, and it passes for Tidemark's own sessions |
| The `ROLLBACK` of `CurrentRows` discards a promotion's steps | Their transaction begins afterwards |
| `queryOfTables` takes a retired table for a current one | Those are in schemas of their own |
| A piece without a horizon now counts as usable, and is loaded twice | On `versions` only the generator has such pieces, and its stamp has the LSN |
| A sync that resumes by `xmin` misses rows | A piece's rows and record have one top-level XID, which is stored without its epoch. `discard` keeps the XIDs until their rows are deleted |
| `tables/adopt.sql` relabels a table that is no heap | Such a table is not replicated |

## Not read

Batches, early writes and the guards of real tables; the rest of the extension; `Worker` and `PartApplier`, but for the numbering of streams; `InPlaceSteps`; `export`; most of `TailFeed`; the lab.

## Documents that the code contradicted

All are mended.

| Where | It said |
|---|---|
| `docs/operating/changing-nodes.md` | A spare decodes for up to 5 s, on two walsenders. The heir has replaced that |
| `docs/operating/faults.md`, the README's known issues | Every failover of capture decodes a large transaction again |
| The README's limits | Sequences, constraints and defaults arrive only at a promotion, in either layout |
| The README's known issues | 55 more, where there are 54 |
| `docs/operating/keepers.md` | What findings 1 and 2 break |
