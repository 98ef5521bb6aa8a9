# Status

The tree has format 8: growth, warm spares, real tables as the default where the server has the extension, new storage from the WAL, wide schemas, and keepers of the WAL, which are off by default.
[The README](../README.md#known-issues) has what can still be lost, wrong or leaked, and [an entry](what-can-still-be-wrong.md) says why each stays. [The index](bugs/README.md) has each bug, and [the status at format 7](status-of-format-7.md) the older leads.

## The goals
On `core` at the bank's load with real tables. Bold figures meet their goal. † marks runs in which the host withheld 2.5 to 5.3 cores, and the source itself fell behind. Each link has the method, and what stands in the way.

| | Goal | Now | Runs |
|---|--:|--:|---|
| [Lag](where-the-time-goes.md) p50, ms | 10 | 306†, 18.9, 32.5† | Three. `04c07c65` had 35 to 51, on a quiet host |
| p99, ms | 50 | 3,037†, 167, 1,686† | The same. `04c07c65` had 1,076 to 1,357 |
| A drain of 20 million rows, times a standby's rate | 3 | 1.85†, **3.12**, 2.63† | The same. Three earlier runs had 2.93 to 3.06 |
| Writers' cores on the replica | 2.5 | **2.3** | The same |
| `bank`: p50; p99, ms | 8; 20 | 4,518†, 12.4, 14.8; 6,873†, 29, 31 | Three. The baseline had 46 to 175; 186 to 506 |
| Five times the load from the generator: p99, ms | 100 | 99 to 2,259 | Four, at 0.3 of the size |
| [A backlog from the queues](near-misses.md#the-drain), rows/s | 1,100,000 | 984,000 | One, from the generator. From PostgreSQL it was 852,000 |
| [Worst lag beside the batch](near-misses.md#the-batch), s | 1 | **0.84**; 3.1 | Two. A standby had 4.0 beside the first |
| [`run` is killed](near-misses.md#a-restart): worst lag, s | 4 | 6.2 to 10.7 | Four |
| [A node is lost](promise-checks.md): worst lag, s | 2 | 1.8 to 3.7 | Four faults in one pass |
| [Nightly work](near-misses.md#nightly-work): worst lag, s | 1 | **Under 0.5** in eight cases; 1.4 to 3.1 in three | One or two each |
| [20,000 tables](wide-schemas.md): first start; restart, s | 120; 10 | 139; 10.1 | One, before the heap's growth was changed |
| [The event triggers](triggers-under-the-lock.md), times the plain DDL | 1.25 | 9 | One |
| [Reports](a-new-users-trial-of-real-tables.md#the-reports-again), times a standby's: mean; worst | 1.2; 2 | **0.98**; 2.3 to 3.2 | At a reduced size. None of 34 fails or differs |
| [Writes stopped](a-short-stop-on-real-tables.md#measured): switchover; promotion after the drain, s | 2; 3 | **1.9; 1.8** | One each, with no DDL |
| [Disasters](keepers.md#disasters-on-real-processes) without a lost commit | 200 | **200 of 200** | On one commit, at a light load. Without keepers the test lost 3,376 commits |
| [Keepers](keepers.md#in-turns-and-traced) beside three `pg_receivewal`: the commit's median | 1.1 | **0.95 to 1.04** on warm nodes; up to 1.13 on cold ones | Two; three |
| A tail of 50 MB is promoted, s | 5 | 4.84 to 5.13 | Three |
| [Separate machines](the-banks-cluster.md): p50, ms | 26 | 35 to 79 | Three, at half the load, on earlier code |

[Taking turns with the code before the last tuning](where-the-time-goes.md#was-it-the-host-or-the-code) showed neither a gain nor a loss in lag. The source keeps 0.88 of its rate, for a goal of 0.95; that was not measured again.

**Not shown:** a day, and data beyond memory, at full size; the drain of 20 million rows of `bank`; the drains of `04c07c65` and the baseline beside today's; `versions` on this code.

## The promises
[The last record](promise-checks.md) is of real tables with keepers at the bank's load: 6.4 million transfers, 18 faults and the batch. **None of 17,418 reads was wrong, and the disaster lost no acknowledged commit.**
Four of 56 promises broke. An empty server denied a name for 0.7 s, and readers waited 23 s after a loss of all power. A node took 1.5 GB, and two answers of the status did not name a lock's holder; neither was traced.

## Do first
**[A former owner once stayed refused](checking-the-tests.md#a-former-owner-that-stayed-refused),** which failed the last whole run and can do so again. Then:

1. **The p99.** A migration and midnight each stall all tables for 250 to 300 ms, in [a chain of small steps](triggers-under-the-lock.md#what-stands-in-the-way). Rows would have to pass beside a schema change.
2. **[Keepers can claim too much](keepers.md#what-stays-open)** if a role's `synchronous_commit` came and went unseen, and the source has not counted that yet. It has no case in `it/known-issues`.
3. **A site once opened without its grants** after a first sync amid DDL, and gave 42501 for 4.5 s.
4. **Measure on a host of its own,** with the source on other cores. Most of the spread above is the host's.
5. **Capture's `source` thread** is the limit at five times the load.

## Open, by area
| Area | What is left |
|---|---|
| Readers | Plans trust only a key's uniqueness. An index whose function may read a table is left out. Row security refuses a role whose memberships differ on the replica. Partitions by an enum, an expression or a locale's range only inherit. Changing an error's SQLSTATE uses `emit_log_hook`, which PostgreSQL does not support. [Twelve differences from `versions` stay](older-tests-on-real-tables.md) |
| Commands | [A new user's trial](a-new-users-trial-of-real-tables.md) left five small faults. A promotion keeps no rows of a table that it leaves out if the site does not wait for closed tables, or if the table closes late in a tail that outgrows the queues. `check` only warns of too few connections |
| The default | A site counts as new if its database, ZooKeeper and all data directories are lost. Nodes whose files disagree were not tried |
| Nightly work | The first sync, rebuilds and forced resyncs use no generations, and the first sync queues no changes: it goes on with a new slot, and that case passed in one of two runs. On saturated cores a waiting index build can restart a rebuild. The walsender and shards still resync new storage |
| Wide schemas | Tables that are left out still cost heap and readings. Each DDL copies the catalog, so 365 partitions beside 5,000 lag 11 s. The limit of 30,000 is extrapolated |
| Batches | A restarted server applies up to 256 MB before it answers. A schema change takes seven round trips. That nothing is planned ahead after a failed batch has no test. [A rehearsal of schema changes](ddl-stalls.md) is back, in a form that a test keeps current |
| Capture | `run` can pause 91 ms for collection in a backlog. Rows over 100 MB cause a handover. [Overload](overload.md) had only one small run since its fixes |
| Clusters | A far site is built from the gate's node. The rule for starved machines has never moved a role outside its tests |
| Keepers | The source sends one stream more than there are keepers. [A tail loses, and names, tables after some DDL](the-whole-tail.md), which `check` cannot foresee |
| Upgrades | Formats 5 to 7 upgrade. An installation of an earlier, unreleased form of format 8 does not get the changed triggers |
| The code | [The collector, the heads' connections and parts of a promotion serve both layouts](two-layouts.md). `definitions.sql` has over 600 lines, as do some tests and two classes of the simulation |

## Independent tests of the last changes
Each was by someone who had not written the change. All but the first ran at low rates on crowded cores.

| Of | Found |
|---|---|
| [The promises](promise-checks.md) | A switchover that stopped, DDL that failed after a promotion, a first sync that closed every table, and 42501 from an empty replica; all fixed |
| [The manual, as a new user](a-new-users-trial-of-real-tables.md) | A promotion that discarded a table's rows, and commands that failed beside row security; fixed |
| [What plans count on](an-independent-test-of-what-plans-count-on.md) | Wrong rows in four of 20 cases; fixed |
| [What keepers claim](an-independent-test-of-what-keepers-claim.md) | Three false claims, of which one stays in part |
| [The quicker triggers](an-independent-test-of-the-quicker-triggers.md); [jobs prepared ahead](an-independent-test-of-jobs-ahead.md) | No fault of those changes |
| [A reading](a-reading-of-the-last-fixes.md) | A loss beyond 100 closed tables, and races in new tests; fixed |

## What was run
| Run | Commit | Outcome |
|---|---|---|
| `.ci/run` in 49 minutes, mostly on 24 cores | `1322e927` | Passed, with 1,981 integration tests, the upgrades from formats 5 to 7, and the 75 cases of open bugs. The compiler's warnings did not count as errors there, and there were none |
| `.ci/run` in 40 minutes, on 32 cores | `5e5bac91` | **1 of 1,986 integration tests failed,** by [a stall that is not traced](checking-the-tests.md#a-former-owner-that-stayed-refused). All else passed. Only documents have changed since |
| `./tidemark demo` from a fresh clone, with and without a C compiler | `4b280786` | Passed |
| The tests of real tables and the extension without a C compiler | `b2e01e9d` | They were skipped, but one class failed in its clean-up. That is mended, and so is another that was written alike. A whole `mvn verify` was not run so |
| The release archive, outside the checkout | | [The trial](a-new-users-trial-of-real-tables.md) used it throughout |

[The review](checking-the-tests.md) covers the changes to existing tests. Most new tests were seen failing without their change, but **many were repeated fewer than five times on two cores.**
The suite [misses its 30 minutes](suite-time.md), since few tests share a replicator.
