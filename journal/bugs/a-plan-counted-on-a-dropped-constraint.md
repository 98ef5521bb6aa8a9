# A plan on real tables counted on a constraint that the source had dropped

Fixed. Wrong answer.

**Found by.** The design of [the source's own objects](../the-sources-own-objects.md).

**How it showed.** A batch checks only the key. If the source ceased to enforce a check or a unique index and no trigger fired, the replica had the violating rows and the constraint, until the next reading.
The planner then skipped an inheritance child, or removed a join. That was thought to take a superuser who turns the triggers off. For uniqueness it does not:
`DROP INDEX CONCURRENTLY` ends the enforcement in one transaction, waits for readers, and fires its trigger in another.

**Fix.** For uniqueness, the planner takes every unique index but the key for a deferrable one (`guard_unique.c`). That keeps its estimates.
For checks, the physical decoder sees `pg_class.relchecks` fall. If the transaction makes no report after that, the table is closed at that commit and resynced, like any that is altered unseen.
A small table reopens before the next reading, so its checks are held back until its definitions change (`doubt_checks()`).

| Option | Against |
|---|---|
| The planner ignores checks too | It has no hook for one table's. And tables that are partitioned by inheritance would be scanned whole, always, for a fault that takes a superuser's `SET` |
| The extension evaluates checks, and rechecks uniqueness at the commit | A batch's rows may rightly violate a constraint that it drops at its end. Users' functions would keep the workers out |
| Trust them only up to the last reading's LSN | Under load that is never the consistent LSN |
| Resync for a unique index as for a check | An everyday `DROP INDEX CONCURRENTLY` would hold the site |

**Cost.** A join on a unique column other than the key is no longer removed, nor ended at its first match. One report that has such a join takes [2.3 to 3.2 times a standby's time](../a-new-users-trial-of-real-tables.md#the-reports-again).
After any unseen DDL a table has no checks until its next reported DDL, and a promotion before that validates them.

**What is left.** A check that is dropped with the triggers off while a walsender decodes, or in a transaction that turns them on again and runs more DDL. See [the entry on such DDL](ddl-that-the-look-at-the-catalogs-misses.md).

**Test.** `PlannersTrustTest.noPlanCounts*`
