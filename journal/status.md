# Status

The tree has format 8: the work on growth, a first site of real tables, which is off by default, and fixes. [The status at format 7](status-of-format-7.md) has the older leads, [the index](bugs/README.md) each bug, and [the README](../README.md#known-issues) the open ones.

## The goals
On `core` at the bank's load with real tables, by the worst of three runs, of which only one was quiet. [The table](where-the-time-goes.md) has all runs and the method.

| | Goal | Now | The quiet run | `04c07c65` |
|---|--:|--:|--:|--:|
| Lag p50; p99, ms | 10; 50 | 65; 583 | 25; 311 | 50; 1,143 |
| The replica's cores, with about 1.5 for the checker | 4 | **3.6** | 3.5 | 8.4 |
| A backlog from the queues, rows/s | 1,100,000 | 474,000 | 486,000 | About 420,000 |
| A drain, times a standby's rate | 3 | 1.10 | 1.17 | 1.2 |
| Worst lag beside the batch, s | 1 | **15.4** | None was quiet; the best had 0.76 | 2.1 at best |
| [Capture into the queues](capture-in-batches.md), rows/s on 6 cores | 1,500,000 | 1,260,000 on 7.2 | | 760,000 on 6.0 |

**Not measured:** `bank` beside a standby, `--reports`, updates beside a large value, `--day`, five times the load, and the source's share. Data beyond memory is [not at the disk's limit](dealing-jobs.md).
**Not begun:** the warm spare, a node that returns, overload, keepers, nightly work and wide schemas.

## Do first
1. **The stall beside the batch** on real tables: 8.9 and 15.4 s in two runs of three. It is not traced. Take `TIMELINE=1` and the log of the apply node.
2. **[Three ZooKeeper servers formed no quorum](three-servers-without-a-quorum.md)** after pauses, once. It is on the default path, is not fixed, and can fail a whole run.
3. **A leak on real tables:** an open transaction can call a dropped `SECURITY DEFINER` function, and read later commits. `it/tables-check/cases.py` has it as `dropped_function`.
4. **Tuning.** The workers [idle for half of the time](batches-on-real-tables.md#where-the-time-goes). Next are a `write` that returns at once, several jobs in a commit, 16 workers in place of 24, and the batches with DDL. The decoder's start is a third of a drain.
5. **Capture can outrun its bookie in `run`,** and then pauses for 50 to 114 ms where it took 25. A smaller window of unacknowledged frames should end that.

## Real tables
[The manual](../docs/layouts.md) says what they refuse, and which reads pass their guards. [An independent test](an-independent-test-of-real-tables.md) found two wrong answers, two leaks and a standstill, all fixed, and the leak above.
After those fixes none of 36,036 answers under 28 faults was wrong. That was at 100 transactions a second and without fsync. A test's random load then found [a third wrong answer](bugs/a-session-cached-an-old-list-of-partitions.md), whose fix nobody else has tried.

- **Not tried:** power loss, faults at the bank's load, two sites, and the walsender as the decoder under faults. The thousand kills ran before the guard on plans existed. Only 18 was run with assertions.
- **Short of the design:** a batch with DDL takes about 14 round trips, and its cost in Java grows with the number of tables. `install.sql` is not split, so real tables get all of the other layout's objects. The files of `versions` are not yet in its package.
- **Missing:** policies, a parent's primary key, `verify`, and a first sync that resumes. A rebuild gives 42501 in place of 40001, and loses users' indexes and views.
- A retired type can outlive its last user, so `OwnTypesTest` would fail there. A row that only a secondary index rejects closes its table. Partitions are detached [by edits of the catalogs](real-partitions.md).
- The extension runs users' code as the table's owner, who is Tidemark's superuser for now. So no function of a user's may get into an index, a domain or a generated column until tables keep their owners.
- The simulation does not catch a leader that ignores the gate's term or the site nodes' permission. An SQL test covers both.
- Seen once, and not traced: a replica stayed closed for 75 s after an old disk and a kill of its node, on overloaded cores.

## Losses, wrong answers and leaks on the default path
Fixed: a revoked grant that returned, a rebuilt copy's cut-offs, two leaks around `REASSIGN OWNED` and `REVOKE`, the way back after a late role, and the faults of the status and of a promotion's dump.

| Still takes no more than plain use or one fault | State |
|---|---|
| A cut-off lacks a table after another transaction's DDL | Narrowed. Dating the rows back was not built |
| A domain's dropped check at a cut-off | No attempt; those in its entry concern enums |
| DDL beside a lock before a disaster | Narrowed to what is not a view |
| An old disk's functions, on 15, 16, heads, and after a switchover | Narrowed |
| A server that denies a name; a snapshot with its memory | Arguments, and no built attempt |
| `COPY table TO` on a sealed former primary | No safe fix was found |
| A bare `SELECT tidemark.create_index()` | It needs `BEGIN READ WRITE`, as the manual and the error now say |
| A parent by plain inheritance reopens with a former child, under logical decoding | Found by reading |

[An independent review](an-independent-review-of-the-default-path.md) found nothing in capture, and one stop that a fix had caused. It also lists what the fixes cost; none of that was in the bench by itself.
The fix for enums alters four built-in functions on a replica of `versions`, which break if someone drops the schema `tidemark` by hand. A row above 16 MB still causes a handover.

## What was run
| Run | Commit | Outcome |
|---|---|---|
| The integration tests, on 20 cores in 45 minutes | `b5879a5a` | 5 of 1,794 failed, and the rule on imports. One was an old wrong answer, and four followed from changes to the fixtures or intended ones. All are mended |
| `.ci/run`, in 41 minutes, for a third of which other tests shared the cores | `fcf3d008` | **3 of 1,842 integration tests failed.** The linters, the unit tests, the simulation and the 75 cases of open bugs passed |
| `PausedNodesTest` in that run | | Not traced; see above |
| `GuardTest` in that run | | A needless 40001 in the extension. It is fixed, as is the wrong answer that the next run of that class showed |
| `OwnUpkeepTest` in that run | | Its first table was created during the first sync, and so was closed for 3 s. The class now waits for the sync. Which check closed the table was not traced |
| Upgrades from real installations of formats 5, 6 and 7 | Both runs | Passed |
| The promise check's `switchover`, once, at a low rate | | None of 5,622 reads was wrong. Rules 12 and 13 broke, and 168 once, untraced. Its other new timetables have not run |

**No whole run has passed on this tree.** Since `fcf3d008` only `extension/guard_plan.c`, those two tests and documents have changed. The suite [misses its 30 minutes](suite-time.md): replicators are not yet shared, and few tests use injection points.

[The merge's scenarios](merging-growth.md) ran once each, at the small size on overloaded cores. The three that failed or missed a goal there, `reshard`, `replan-wide` and `node-added-and-removed`, then kept their promises and goals on six or seven cores of their own.

## Changed tests
[The review](an-independent-review-of-the-default-path.md) lists those that became laxer, above all through nodes with two processors and no optimizing compiler. [The suite's entry](suite-time.md#changed-tests) has the changed set-ups.
Nobody else has read the last ones: `HalfCutLinksTest`, `StoppedSourceTest`, `OwnUpkeepTest` and `GuardTest`.

- **Changed for real tables, and not checked by anyone else:** `KillTest` allows one more error, that of a reader's parallel worker which dies with the server. The simulation's `ClosedTables` exempts real tables once their queues have been full. `stall`, `in-step`, `crash` and `batch` prove their faults in other ways there.
- **Not repeated five times on two cores:** most new tests, except the extension's first 57 and capture's two.
- **Not seen failing without their change:** `BatchesTest`, `ResyncBeyondTheQueuesTest`, `CommitLimitTest`, `BatchPlannerTest`, `CommitAgesTest`, much of `RealTablesTest`, and the additions to `AlertsTest`, `BenchTest` and `PhysicalDecodingTest`.

## The code
`extension/rows.c`, `crew.c` and `guard.c`, and `Worker` and `SiteState` in `core`, have passed 600 lines. `guard.c` has two jobs, vouching and the tables' states, and `crew.c` has both the leader's side and the workers'. `Worker` folds for both layouts, behind a flag. None has been split.
