# Partitions for readers: exclusion, JIT, and the daily roll

## The problem
One day's total of 90 partitions took 144 ms against the source's 3, and one query 18 s, nearly all of it in JIT. `ATTACH PARTITION` ended the parent's readers, and all tables waited 6 s.
The limit is the source's own time, which does not grow with the partitions that a query does not read.

## Exclusion

| Option | |
|---|---|
| A real partitioned table over the storage | The only one that prunes at run time, and locks only what is read. A partition cannot have children by inheritance, so `versions` would have to be partitioned by `_tm_to`. Columns could then be altered only through the parent, and each write would check the bound. Not built |
| The same by writing `pg_inherits` | No dump of the replica could be restored. Not built |
| Checks on the storage | A scan and an exclusive lock at each attach. Not built |
| **Each branch of the union carries its bound as a column** | The planner excludes branches, after it has locked and opened them |

The bounds are in the catalog, and not taken from the definitions, because a stale one would hide rows. A plan with no branch has no guard either, so one branch cannot be excluded.

Processor time of the backend with planning, PostgreSQL 15, 90 partitions, a million rows; the mean of 10, in one run on a busy machine. "Before" is elapsed time, from an earlier test of the same sizes with list partitions.

| ms | Source | Before | Before, without JIT | With exclusion too |
|---|---|---|---|---|
| One row by key | 0.2 to 0.4 | 38 | | 25 |
| One day's total | 1.9 | 144 | | 28 |
| That for each of 1,000 accounts | 1.2 | 18,317 | 265 | 28 |

What is left is planning, 0.28 ms for each partition. The goal of three times the source's time needs the first option.

JIT is turned off by a setting of the database. Setting it from a function that the planner calls would spare plain tables, but `SET` fails during a parallel query.

## The view's own cost
A look-up by key took 131 µs with a kept plan and 285 µs with planning, against 3.4 and 12.6. The guard is 32 µs of that, each of the two `lsn()` 6, and `not_quarantined()` 6. So even free guards would not double the look-ups.
The rest was not profiled; the plan has six subplans and two scans. Nothing was changed.

## The roll
If a reader holds a parent's view while no storage changes under it, the view is renamed in `pg_class` and left to that reader, and a new one takes its name and grants (`parents.sql`).
A user's own view would go on with the old one, so then the change waits as before.

The new view would refuse older snapshots. So each of the last 100 members that were added shows its rows only from its own LSN, and the view's floor stays. The same for a detached member would keep
the parent's view on storage that can be altered or dropped without it; there the floor rises.
