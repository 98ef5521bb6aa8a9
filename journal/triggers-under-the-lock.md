# The event triggers under the user's lock

**The problem.** On `core` at the bank's load, the source's own commits had a p99 of 78 to 281 ms beside Tidemark, and 15 to 19 beside a standby ([table 4](where-the-time-goes.md)).
The lag's p99 was 234 to 341 ms, from two stalls in each run. The event triggers were suspected, and 14 ms a statement could not explain that much.

**Method.** [`run.sh`](experiments/ddl-stalls/run.sh) samples the source's sessions every 2 ms, and traces the nodes' calls, at full size on 32 cores. Each column is **one run,** with no archive of classes.
Figures with † are the processor time of one backend on 500 idle tables, on a crowded machine, where they vary by a third. A PL/pgSQL plugin that times each statement gave their parts.

## The cause
| Before, ms | The migration | Midnight: three rolls |
|---|--:|--:|
| The statements, of which the migration's is mostly planning before the lock | 146 | **112** + 7, 14 + 8, 20 + 7 |
| Tellers that wait for the lock | Not separated | All 16, nearly throughout 194 ms |

The first `CREATE TABLE` of a midnight took 112 ms, and the next two 14 and 20. **Its session had lost the triggers' plans, and made them again under the lock of `journal`,** which every transaction needs.
`plan_reports()` had planned before the lock only once for each session. But `VACUUM` or `ANALYZE` of a catalog invalidates every plan that reads it, and autovacuum may come by at any time. On idle tables a new partition takes 21 ms †, and 94 after `ANALYZE pg_depend`.
A pooled session that migrates once a day would meet that nearly every time. No test on idle tables had shown it, since they ran their statements in a row.

The tellers are 13 of 16 busy beside either replicator, so the source needs several times a stall's length to work it off. That made 200 ms of locks a p99.

## The changes
| One traced run each, ms | Before | Only the first change below | All changes to the triggers | And to the look |
|---|--:|--:|--:|--:|
| Had the session lost its plans by midnight? | Yes | No | Yes | Yes |
| Midnight's three locks together | 175 | 90 | About 65 | About 65 |
| p99 of the source's own commits | 93 | 33 | 21 | **136** |
| The worst lag at the migration; at midnight | 348; 391 | 391; 338 | 324; 299 | 299; 319 |
| Lag p50 | 19.5 | 18.2 | 16.2 | 21.2 |
| **Lag p99** | **266** | **253** | **169** | **198** |

No read was wrong. The second run did not need its change, so it shows what the old triggers cost with valid plans. In the last two, the planning of about 125 ms held up no teller.
**The 136 ms are not from the locks.** In that run the source took 12.1 cores for the others' 11.0 to 11.6, and nearly all tellers were busy for 1.3 to 3 s at a time with no DDL, beside autovacuum. Whether that happens beside a standby too was not sampled.


| The backend's ms † | Without triggers | Before | After |
|---|--:|--:|--:|
| `ADD COLUMN` | 0.9, 0.7 | 19.9, 12.7 | 11.5, 7.8 |
| A new partition | 2.4, 1.9 | 21.2, 14.0 | 11.0, 9.7 |
| `DROP TABLE` | 1.2, 1.1 | 12.6, 8.2 | 4.3, 3.5 |
| 365 partitions in one transaction | 556, 495 | 8,946, 10,510 | 5,031, 4,736 |

| Change | Its own part, in ms † of one statement |
|---|---|
| The first command of each second runs the large queries on nothing, before its lock | 110 under the lock become none, after autovacuum. With valid plans it costs about 5, before the lock |
| It also plans `prepare()` and the description of types | 9 less under the lock, for a session's first new table |
| Plain tables are printed by `definitions.sql` without its parts for types, routines, views, triggers and policies. It has no row unless all that the tables are made of is harmless, by the same walk of `pg_depend` that finds users' code | Starting the plan takes 1.1 for 2.6; a new partition's printing 2.6 for 4.8 |
| That walk no longer looks for the parts of an enum, among all tables that use it | About 1.5 on 500 tables, and it grew with them |
| What has been dropped is not printed | 3.7 |
| An enum column counts as common in `describe.sql` | 1.3 to 2.2 |
| A new table is published first, and described once | 0.9 |
| Capture's look reads only the changed tables from 200 tables on, where that was 1,000 | Under load a look after DDL takes 35 to 40 ms, for 40 to 55 |

**The reports are the same.** [`same-reports.py`](experiments/ddl-stalls/same-reports.py) ran 46 of PostgreSQL 18's regression scripts under the old and the new installation: 14,015 reports each, rolled-back ones too, and none differed but in lists that are empty.
`QuickReportsTest` compares the smaller queries with the larger on every object after each kind of change.

| Option | Why not |
|---|---|
| Plan before every command | 5 ms more for each, where a migration has thousands |
| Ask whether the plans are valid | SQL cannot. Any use of a plan starts the executor, which is the 5 ms |
| A second, hand-written query for plain tables | Faster still, but the same definitions would be written twice |
| Make the unused parts constant-false, as `describe.sql` does | Not tried. The planner keeps the subplans of a branch that it prunes, and the executor starts them |

## What stands in the way
**In bulk, DDL with the triggers takes 9 times as long as without, where it took 16 to 21 times, and the goal is 1.25.** That allows 0.35 ms a statement. `ALTER PUBLICATION ... ADD TABLE` alone takes 0.23, and reading the transaction's locks twice 1.2.
Of 3.6 s for 365 partitions, printing has 1.0, describing 0.5, those locks 0.45 and PostgreSQL's own DDL 0.5. It would take C on the source, which hosted services do not allow.

**A p99 of 50 ms.** Two stalls with the worst lags *a* and *b* give a p99 of about (*a* + *b* − 230) / 2, which fits these four runs within 30 ms. So both would have to stay under 165 ms.

| What is left, ms, in the last run | The migration | Midnight |
|---|--:|--:|
| From the commit until capture's look begins | 22 | 41 |
| The look. The owners take 9 to 12 of it at midnight, and comparing 8 to 13 | 35 | 38, and 40 for the later rolls |
| The new catalog with ZooKeeper, and passing on the commits that were held | 54 | 15, 30 |
| The script on the replica, of which Java has a quarter to two thirds | 41 | 45, 23, 22 |
| The definitions on the replica | 67 | 20, 18 |
| Rows between these | 19 | About 70 |
| **The worst lag in the trace** | **284** | **243** |

All of these are in series. The leader's backend runs [some 460 statements for a roll](ddl-stalls.md), and the largest is `CREATE TABLE` itself, with 8%. A second new column costs that backend a third of the first, since it has its plans.
Under the load every step takes two to three times as long as on idle cores. To halve the stalls, the replica would have to make a change beside the rows that follow it, and capture would have to let those pass before its look.


| Not built | Why |
|---|---|
| Running a made-up change on the leader's session at its start | Its plans would be lost to autovacuum just as the source's were. The bench's first migration would gain, and hardly any user's |
| Three round trips for a change | [They take 0.05 ms each](ddl-stalls.md) |
| No scan of the owners for a table that comes or goes | It takes 3 ms idle and 7 to 12 under load. But the ranges that it gives decide who is refused after `REASSIGN OWNED`, and a drop can change them |
| Leaving out of the readings the tables that are left out | [The reasons still hold](wide-schemas.md#what-was-not-reached) |

## Wrong guesses
- That the triggers' usual 14 ms were the harm. They were half of midnight's locks at most.
- That a fresh session's cold caches were. Those are filled before the lock. It was the old session that paid.
- That JIT or a scan of the catalogs had a part. JIT is off in the triggers, and the only scan was that of the enum's users.
- That the first entry in the schema's history takes 21 to 33 ms, and later ones 4 to 10, because its code is cold. With a rehearsal of that code it took 27, so that was removed again. The first also creates the folder in ZooKeeper.
- The first comparison of reports used the scripts of a later minor release, some of which crash the earlier server by design, with either installation.
