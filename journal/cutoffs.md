# Cut-offs and pins

## The problem

A bank wants the books as of the commit that closed the day. `pause` overshot that by 2.4 to 2.8 s in a trial, and stopped the recovery site too.
A report in `REPEATABLE READ` keeps every version of every row: in a prototype undo reached 251 MB in 170 s and the lag's p99 705 and 1,744 ms, against 12 MB and 120 ms with a pinned LSN.

**The roofline.** A state needs the versions that were current in it: one for each row that has changed since. Apply already writes those to undo, so it need do nothing more.
A scan at a cut-off reads the current rows and the kept ones, so at most twice the table, and a look-up makes the same two probes as any other.

## How the name reaches the copies

| Option | Against |
|---|---|
| The command writes an LSN to each copy | The collector may have passed it, a copy that is down misses it, and no transaction can name its own commit |
| In the catalog, which heads already follow | Each cut-off would copy and store the catalog of all tables on the commit's way |
| **A barrier that only inserts a row** | All channels meet once |

The barrier is added at the commit, wherever the function was called, since no rows after a barrier are written early. It is committed before its LSN is published, so no collector can miss it.

The source keeps no list of names, since a table there would join every `FOR ALL TABLES` publication. So a name that is used again moves. "The first one stays" would differ between a copy that has
lost the first and one that has not.

Installations on the source are named for their attempt, so the application's function is in a schema of its own, which finds them by their event triggers.

## Where the versions stay

| Option | For | Against |
|---|---|---|
| A third child table | Current readers and the collector never pass over them | Every reader locks and plans it. A plan from before it was created misses the rows that move there, and dropping it empties old snapshots. Each row is written again |
| **In undo** | Nothing changes for writes, schema changes, rebuilds from a peer or dumps | The collector and scans of the present read them |

Only the second was built. `UndoSchedule` keeps the collector's cost in proportion: a table is collected when it has gained a quarter of what it keeps, or has waited a pass for each 10,000 kept rows.

The first version stopped there, and the guess that present readers would hardly notice was wrong. With one cut-off and all 500,000 rows changed, a sum of the present took about twice as long, and each
further day would have added as much. Undo also has no statistics, so at 2 million rows the planner took one key for 10,000 of them. `LargeUndo` therefore analyzes such a table, and indexes `_tm_to`
until the last cut-off is gone. The sum then reads no row of undo. A further condition in the view, which let that index judge tags too, made scans slower (432 ms against 303, one sample), so
the collector writes the commit's LSN into the kept versions instead.

Current rows that were written early keep their tags for good, and a tag without a range counts as old. So a range stays while a cut-off lies below its commit, and loses its keys and its unneeded versions.
Forgetting it is the planted bug `CUTOFFS_KEEP_NO_TAGS`.

## Readers

All of a view's conditions take the LSN from one function, so the setting is read there. A cached plan had the consistent LSN as a constant lower bound, and no `SET` invalidates a plan.
So the bound is the oldest cut-off, and while one exists the plan also gets the exact bounds at run time.

**Heads.** A shard refuses an LSN below its floor, and the head can send it nothing but built-in expressions. A further column on every shard's view would have lowered the widest table by one, and broken
heads during an upgrade. So the head keeps sending its consistent LSN to that guard, and asks each shard for the cut-off in the same remote snapshot, once in a statement.

**Pins** are shared advisory locks: a read-only session can take one, and it ends with the session. A single server's collector reads them itself, and stays back for one pass when it sees a new one.
The gate reads a head's every 2 s, well within the shards' retention of 10 s.

**Policies that read tables.** At a cut-off such a policy finds yesterday's list of staff. The first design refused that in the table's own guard. But a statement can call `set_config` as it runs, and so have
the guard and the rows at the present and the list in the past. So the check is where a cut-off is looked up, and goes by the views that the transaction has locked.

**Views and functions that were replaced.** An old snapshot on the source uses today's, and the first version did so too. But then the closed books change with a deployment. Comparing definitions
where they are made would miss all that a spare head had not followed. So the source says which reports replace code, each copy adds those objects to its cut-offs, and a statement that uses one is refused.
[That search has since been replaced](closed-books.md), and a name that moves now keeps the earlier state.

## Cursors

This is the work of `94ff4fc9`. Since the merge, only sessions that have [confirmed a cut-off](closed-books.md) mark their cursors.

[A cursor mixed two states](bugs/a-cursor-follows-a-change-of-as-of.md) if the setting changed between two fetches. No code of ours runs at a `SET`.

| Option | Against |
|---|---|
| The planner makes the choice a constant | No `SET` invalidates a plan. A function that a cursor calls has plans of its own |
| Only a procedure chooses a cut-off, and refuses while a cursor is open | It also ends [the promoted table's wrong answer](bugs/a-promoted-table-ignores-as-of.md). But `SET`, `PGOPTIONS` and a role's settings are what tools can use. [Built](experiments/cutoffs/chosen-by-a-procedure.patch), and given up with one test still failing |
| Refuse while a cursor is older than the session's first read at a cut-off | A driver's cursor with a kept plan looks the same |
| Note each cursor's value in a setting | Fails in a parallel query, and `RESET ALL` clears it with the value |
| Note it in an advisory lock | `pg_locks` stops the whole lock table, for each query of each driver that uses cursors |
| **Note it in the name of a second cursor** | A look at `pg_cursors` in each query |

The note has to be made when the cursor is opened, and not at its first fetch. Initial partition pruning is the one thing that calls a function then. It would cost every query the planning of a partitioned table,
so the planner keeps it only for `DECLARE` and `OPEN`. A driver's cursor and a loop fetch at once.

## How it was checked

[Random histories](experiments/cutoffs/random_history.py) of changes, large transactions and DDL gave no wrong answer in 7,280 at cut-offs, on a single server and a head; 452 were refused.
The [promise check](../it/promise-check) held in a short pass of `single` with three faults and little DDL. Its timetable `cutoffs` for `cluster` never caught up on four shared cores, and so has shown nothing yet.

## What it costs

Processor time of the servers' backends in microseconds, PostgreSQL 15, on a busy machine, before `LargeUndo`. All 500,000 rows had changed since the cut-off, which is the most that any age can bring.

| | Look-up | Prepared look-up | Sum |
|---|---|---|---|
| One server, no cut-off (two runs) | 535, 527 | 242, 250 | 95,000, 60,000 |
| The present, beside the cut-off | 422, 545 | 186, 250 | 117,000, 155,000 |
| At the cut-off | 443, 491 | 300, 296 | 132,000, 154,000 |
| A head and two shards: the present (one run) | 1,021 | 941 | 144,000 |
| At the cut-off | 1,507 | 1,473 | 217,000 |

One run each on a quiet machine of 32 cores, at the bank's load, with no violation. `bench --workload core --phases lag --seconds 45 --warm-up 10 --readers 180,18,2`:

| The two long reports | Lag p50 / p99 / worst, ms | Reads refused | Undo's files, MB |
|---|---|---|---|
| `REPEATABLE READ` | 41 / 1,428 / 1,638 | 0 | 136 to 639 |
| `--pin` | 24 / 98 / 220 | 0 | 136 to 426 |

Undo was not yet flat with the pins. It grows until every row that changes at all has changed once, which takes longer than this run.

`bench --source postgres --source-network namespace --phases lag --seconds 40 --warm-up 8 --reports 2 --pin --peers physical,nofeedback`. The source sustained 120,000 rows a second in all three.

| | Lag p50 / p99 / worst, ms | The source's commit p99, ms | Reports cancelled | A scan, ms | The source's accounts grew, MB |
|---|---|---|---|---|---|
| Tidemark | 23 / 703 / 749 | 676 | 0 | 2,139 | 0 |
| A standby with feedback | 4 / 11 / 22 | 12 | 0 | 1,284 | 158 |
| A standby without | 25,149 / 37,356 / 37,585 | 11 | 1,507 | 1,223 | 0 |

Nearly all of Tidemark's p99 there is the source's own commit time. Why the source stalled in that run was not traced.

Two later runs on 32 cores, one each. [`cutoff.py`](experiments/views/cutoff.py) changed each of a million rows, and then 1.9 million times those that are hot. The cut-off kept 169 MB.
A cut-off keeps one version of a row, so no age brings more versions than that; one of 30 minutes was not run.

| At the cut-off, times a current read beside it | |
|---|---|
| A look-up, with a kept plan and with planning | 2.6 and 1.5 |
| A sum of 10,000 rows, and of all | 1.3 and 1.1 |
| `GROUP BY` | 1.2 |

`bench --source postgres --workload core --phases lag --seconds 105 --warm-up 10 --readers 180,18,2 --pin`, at 118,000 rows a second: p50 95 ms, **p99 6.3 s,** and 37 s above 1 s. No report was cancelled, 7 of 59,699 reads were refused, and none was wrong.
The source's own commits had a p99 of 3.9 s: it took 9.5 cores, the replica with its readers 14.4, and the machine's processors waited for their host's. So that run does not show the replica's limit, and the goal of 100 ms needs a source on a machine of its own.
Undo grew evenly from 143 to 836 MB, and was **not flat.** That was before cooled tables were compacted.

## The exact rules

The manual has the main cases. These are the finer ones.

A plan keeps the result of an `IMMUTABLE` function. So one of the source's that names a table or view is `STABLE` on the replica. If one that you have created there reads a table, make the call after `RESET` too, and behind a pooler in every transaction.

Change the setting with no cursor open. A PL/pgSQL loop over a query is a cursor too, so loop over an array of names with `FOREACH`. In a session that has used a cut-off, `pg_cursors` lists a second, empty cursor for each open one.
A statement that itself calls `set_config` or `tidemark.pin()` gets each value from where PostgreSQL evaluates that call.

A cut-off lacks the tables that are closed at its commit. The command therefore waits for a resync, and then names a later commit. The function below, and `--no-wait`, refuse instead. `tidemark cutoff list` names such tables.

The schema serves every replicator of the database, keeps its grants through `resync --all`, and is removed by `destroy`. A promoted database does not have it until Tidemark replicates that.

Call `pin()` at the start of a transaction, and commit that. A rollback undoes the setting but not the pin, and the session is then refused until it pins or unpins again.
Each query of a session that has ever pinned reads `pg_locks` for that.

| | |
|---|---|
| A restart or failover of any node, copy or head | A cut-off stays |
| Expiry | After 30 days, or `--keep`. The replica's clock and the source's both have to pass that time |
| Disk | At most one old version of each row for each cut-off, in the table's undo. Inserted rows cost nothing. Tables and columns that were rewritten or dropped since are kept too, for exports |
| The cap | `apply.cutoff-cap`, 16 GB for each copy, and 1,000 cut-offs and pins. Beyond that the copy gives up the storage of rewritten and dropped tables, largest first. Then it gives up the commits that have lost their name, the pins, and the cut-offs, each oldest first. Replication never waits |
| A copy that is rebuilt from its peer | Has the peer's cut-offs, without the tables that have changed since each |
| A copy that is rebuilt from the source, a new site | Has none from before that |
| `resync --all`, a promotion | End them, so export first. Both refuse until `--without-cutoff NAME` names each, or `'*'` all. `promote --source-lost` only lists them |
| A switchover | Refuses until they are dropped |

A promotion or switchover disconnects (57P01) the sessions that have ever used a cut-off or pin, if Tidemark's role may.
`tidemark status` warns of each cut-off that a copy has lost, until it is dropped or would have expired.

`tidemark cutoff list` and the view `tidemark.cutoffs` give each one's state and disk. The command also names the tables that have changed since. A version that several need counts for the latest of them, so the sizes add up, and the oldest one's is what dropping it frees.
They are estimated from the values' sizes, and can be a few minutes old.

A table that keeps many versions gets an index, by which scans of later states skip them. Behind a head, scans do read them if a large transaction has written to the table since the oldest cut-off.
There, keep few cut-offs of a table that is rewritten daily, and export the older ones.

| SQLSTATE | When |
|---|---|
| 42704 | The site has no such cut-off: it has not reached the commit, or the cut-off was dropped |
| 55000 | The cut-off has expired, was given up at the cap or was lost in a rebuild; another head has served since the pin; or the site has been promoted |
| 55000 | The session has not confirmed the cut-off, or its name has moved; a rollback has undone `pin()` or `unpin()`; or the setting has changed under an open cursor |
| 40001 | `pin()` is called in a `REPEATABLE READ` transaction whose snapshot is too old: about a second, or two on a head |
| 55000 | The query uses a definition that has changed |
| 55000 | The table was created, renamed, resynced, or given other columns since; or it gained or lost row security or column grants; or it was truncated while above 8 MB. After one `ADD COLUMN`, a single server refuses only that column. |
| 55000 | On a head, a parent has gained or lost a partition: read the partitions by their names. A single server answers, unless the query needs one that was dropped |
| 42501 | See below |

Grants and policies are today's, so a role gets no right back by reading a cut-off.
A policy with a subquery, or a function or operator that may read a table, would find the rights of that time there. A role that has to obey such a policy is therefore refused that table at a cut-off or pin.
So is a view or a `SECURITY DEFINER` routine that asks who the reader is, by `current_user`, `pg_has_role()` and their like, also through another, or through the policy of one of several tables that it reads. Its owner and the roles that may read all data are let through.
If such a routine may open a cursor, the rest of its transaction is refused too.

The replica has only today's views and routines. At a cut-off or pin, one that the source has created, replaced or renamed since raises 55000, however it is reached. Only a policy calls today's.
In an older `REPEATABLE READ` snapshot, one that has replaced another raises 40001. So does every table, after a type has got another definition or after a change in the last two rows below. `SET tidemark.allow_new_definitions = on`, before the cut-off is confirmed, runs them as they are today.

| The source has since | What is refused |
|---|---|
| Replaced a routine | Also the `IMMUTABLE` functions that name it |
| Dropped or renamed a routine | Its namesakes |
| Dropped or renamed a table or view | A namesake that comes later on the reader's search path, and a view of that name that names no table |
| Added a label to an enum, or changed a domain's checks | Code and queries that have `enum_range`, `enum_first`, `enum_last`, `pg_enum` or `pg_input_is_valid`, the source's routines with dynamic SQL, and those with a handler that use the type. Every table, if a routine that was created on the replica has one of those names |
| Dropped a domain's check | On a single server, also every cast to that domain |
| Created or dropped a type | Every table, if the reader's search path has both its schema and a namesake |
| Given a type's name another definition, as by `ADD ATTRIBUTE` | Code and queries that name it, and the source's routines with dynamic SQL. Every table, if a column, another type or a routine that can have no check uses it, or the name has gone since |
| Replaced an aggregate, made a function `STRICT`, given one a `STRICT` overload or a strict one a null default, created or dropped a cast or operator on older types, or dropped a namesake of a built-in function | Every table |
| Replaced a `VOLATILE` SQL function that is one `ROW(...)` and calls a function of yours, if its type has one field, is a domain or polymorphic, or is in a schema that not everyone may use, and that has none of the functions which it calls | Every table. A new one is not refused |

Where every table is refused whatever the query, so is the call that confirms the cut-off. Otherwise, and after that call, what only the tables refuse [shows in a query that reads none](bugs/a-new-label-shows-at-a-cutoff-without-a-guard.md).

`enum_first`, `enum_last` and `enum_range` refuse a changed enum in any query, if Tidemark's role is a superuser. For that it alters those built-in functions on the replica, until a promotion. They then need the schema `tidemark`.

The check is in the object's own text on the replica, for as long as a cut-off, pin or snapshot is older. Meanwhile it costs readers of the present too.
Most routines are not inlined. One that has replaced another is `STABLE` in place of `IMMUTABLE`, unless a generated column calls it, so no new index can call it. A join with a view that has replaced another cannot look its rows up by an index.
