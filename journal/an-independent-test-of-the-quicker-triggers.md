# An independent test of the quicker triggers

It tests [the smaller queries and the earlier planning](triggers-under-the-lock.md) of the event triggers (`5939a4158`), from outside, on real tables and PostgreSQL 18, on a crowded machine.

**It found no fault of the change:** nothing missed or wrong, no excluded table in a publication, and no needless resync. One refusal comes from an older limit.

## Method

[`reports.py`](../it/tables-check/reports.py) runs transactions of random DDL and grants as an ordinary owner, beside transfers and 220 other tables. They have savepoints that roll back, and a fifth are `REPEATABLE READ`.
The steps aim at what changed: new tables with and without keys, enums, domains and identities; excluded tables and partitions; tables that gain and lose a trigger, rule, policy, statistics object or function; drops that cascade.
In between it starts a new session, vacuums the catalogs, locks a table, or kills Tidemark.

Each transaction raises a counter. As soon as the replica shows that, its catalogs and three roles' answers are compared with the source's. The smaller query's output is compared with the larger one's for every relation too.

| Seed | Decoder | Comparisons | Steps that committed | Kills | Beside a lock | Findings |
|---|---|--:|--:|--:|--:|--:|
| 1 | Default | 62 | 133 | 1 | 0 | 0 |
| 3 | Default | 168 | 334 | 1 | 0 | 0 |
| 4 | Logical | 120 | 254 | 3 | 0 | 0 |
| 5 | Default | 70 | 125 | 2 | 15 | 0 |
| 6, with the tripwire's limit lowered to 200 tables | Default | 104 | 186 | 7 | 22 | 1 |
| 2, with the triggers off for a fifth (`PLANT=1`) | Default | 23 | 39 | 0 | 0 | 1 late grant, as it must |

The locks, and more weight on kills, were added before seed 5.

**The finding.** After a `REVOKE ... ON ALL TABLES` beside an exclusive lock, a table and its view gave 42501 to roles that had kept their rights, for under 7 s.
Tried by itself, that happens in `REPEATABLE READ` and not in `READ COMMITTED`, and has ended 4 s after the lock. The revoked role got no row.
It is [the limit of reports in an old snapshot](bugs/a-revoke-beside-a-lock-was-not-reported.md), where the smaller query never answers. It was not run on the older triggers. 40001 would be the better error.

## By reading

| Suspicion | Why not |
|---|---|
| A new table is prepared before it is described, so an excluded one is published | `prepare()` judges the selection itself |
| The smaller query lacks a part that a plain table can have | Each such part is among what the table needs, or belongs to no object. A disabled trigger of a foreign key is tested by name |
| A drop's empty report hides a surviving object | It is empty only if none of the objects exists |
| A drop no longer reports, and [a lost check](bugs/a-plan-counted-on-a-dropped-constraint.md) causes a resync | The report is still written |

The change added `QuickReportsTest`, and altered no existing test.

## Not tested

Two migrations at once, a promotion afterwards, row versions, PostgreSQL 15 to 17 and 19, and full size. After a kill, a reading of the definitions may come before the comparison, and hide a missing report.
