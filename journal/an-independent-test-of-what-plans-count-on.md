# An independent test of what plans count on

Someone who had written none of it tested the fixes for [stale indexes](bugs/an-index-kept-a-replaced-functions-results.md), [dropped constraints](bugs/a-plan-counted-on-a-dropped-constraint.md) and [the stage's rights](bugs/storage-was-readable-before-its-row-security.md).
[`trust.py`](../it/tables-check/trust.py) ran on PostgreSQL 18 with real tables that an ordinary role owns, on a busy machine. Readers had only the source's grants.

## Case by case
The source changes what an index or constraint rests on, and reindexes. A reader then asks the replica ten times, with sequential scans off.

| Outcome | Cases |
|---|---|
| **Wrong rows, by a stale index** | An index on a function of the whole row, after `ADD COLUMN ... DEFAULT` and after `RENAME COLUMN` |
| **Wrong rows, by an index that was never right** | A function that casts to a domain and catches `check_violation`, in two cases. Tidemark's sessions skip a domain's checks. We first blamed the function, and not its index |
| Right | A partial, a unique and a partitioned index, and an exclusion constraint; a function that is replaced and put back in one transaction; an argument's default; two schemas that exchange their names; a new label |
| Right, with the triggers off | A check that is exchanged in one statement, or goes by `CASCADE`; a dropped `NOT NULL`, unique constraint and primary key |
| An error, and no rows | A user's text search configuration, which is not carried; a materialized view, which is not filled |

The four wrong ones were fixed in `e00e1469d`, and are right since.

## Under load and kills
Two writers, and migrations that replace a function two calls below two indexes, at times with a reload. Each read compares the index with a scan in one statement. A member of `pg_read_all_data` searches every table, Tidemark's too, for the rows of large transactions on a table with row security.

| | Before that fix | After it |
|---|--:|--:|
| Migrations | 62 | 38 |
| Faults: the node, the replica, the index builder, a resync | 6 | 4 |
| Right reads; wrong ones | 2,737; 0 | 4,026; 0 |
| Reads that got 40001 for a changed function | 63 | 57 |
| Searches for a secret; finds | 7,057; 0 | 5,441; 0 |

Both ended with equal rows, and with all indexes back and sound by `amcheck`.

**An earlier run of the first seed did not catch up within two minutes at its end, and kept no log.** The tree was being updated and compiled under it, and a killed node builds again when it starts. We infer that this was the cause. The same seed passed on a tree that was left alone.

## The changes to existing tests

| Change | Judgement |
|---|---|
| The synthetic `pg_class` has `relchecks`, so five classes count 14 columns | As strict |
| `PlannersTrustTest` no longer reindexes on the source, and compares with a scan there | As strict: that is what a reindexed source gives |
| It looks for "closed" in the log, and not for "resyncing" or "could not apply" | As strict: that is `QuarantineTable`'s line, which comes first |
| `PlannersTrustTest` waits for the physical decoder, and asks `not_carried` only about its own schema | As strict. A namesake in another schema is a further case |
| `OwnersAmidALookTest` runs without autovacuum | The same assertions |
| `SourcesObjectsTest`, `SchemaCostTest`, `GuardTest` | Only new cases and formatting |

## Not covered
Row versions; users' own indexes that fail; the guards of routines and searches after an old disk; `DROP INDEX CONCURRENTLY` under load; a walsender; a promotion; other versions than 18.
