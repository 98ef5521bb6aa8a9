# What the views answer: row locks, readers' conditions, and users' own views

## Conditions on rows that the reader cannot see
`WHERE 100 / n > 1` failed on a row above the consistent LSN. PostgreSQL tests a scan's conditions in the order of their cost, and
the view's test of the LSNs had three operators. Among conditions of equal cost, the view's come first.

[`conditions.py`](experiments/views/conditions.py): a million rows, PostgreSQL 15, no parallel workers, the best of 25 (2,000 for the
look-up), in one run on a busy machine. In an earlier run of 7 each, two conditions took twice the time of the old test for the selective scan.

| The view's test | Look-up | Sum | Selective scan | Join of 100 keys | `100 / n > 1` | `100 / n IS NULL` |
|---|---|---|---|---|---|---|
| Three operators, as before | 0.17 ms | 102 ms | 47 ms | 0.48 ms | fails | fails |
| `security_barrier` | 0.15 | 113 | 45 | **108** | right | right |
| One condition of two operators | 0.18 | 120 | 51 | 0.56 | right | fails |
| **Two conditions of one operator each** | 0.14 | 99 | 59 | 0.46 | right | right |

`security_barrier` keeps a join from probing the index, so it is ruled out. We chose two conditions. A selective scan pays for testing the LSNs first,
but no built-in function is cheap enough to be evaluated before them. A reader's own function with a `COST` below 1 still is, so this is not a security boundary.

## `SELECT ... FOR SHARE` lost rows
A row lock follows a row to its newest version. If a worker had just written that version, it lay above the consistent LSN, and the row was skipped.
The locks also held up the workers. No view can answer such a query correctly, so it is refused, as on a standby. Only a superuser, or a role with `UPDATE` on the view, could run one.

| Option | Verdict |
|---|---|
| A removable outer join, whose nullable side cannot be locked | Tried. It refuses, but PostgreSQL 15 does not remove the join below the guard (the join of 100 keys: 0.93 ms against 0.56), and each view counts twice against `join_collapse_limit` |
| Hide the table in a `UNION ALL` or a CTE, which row locks do not enter | Not tried: the first has no statistics for joins, and the second is not flattened |
| Have the guard look at `pg_locks` | Not tried: it would take all of the lock manager's locks at every read |
| **The view's owner lacks `UPDATE` on the storage** | Chosen. It leaves every plan as it is. A plain role revokes the privilege from itself; a superuser gives the views to the role `tidemark_views` |

## A user's own view stopped the replica
PostgreSQL can neither drop nor retype a view's column, nor drop a view that others depend on. So if a user had created a view on one of Tidemark's, widening even a column that the user's view never mentioned held up every table.

| Option | Verdict |
|---|---|
| Save the dependents' definitions, drop them, and create them again | A plain role may not. A superuser would parse users' SQL, which runs the checks of their domains. Each kind of dependent needs its own code |
| **Move the old view aside, and let it select from the new one** | Chosen (`FormerViews`). Dependents find it by OID, whatever they are. A column that is gone becomes a call that raises an error, which the planner removes if it is unused |

The former view keeps its privileges, so it checks that the owners of views on it may still read the table. A widened column is not cast back, since that could cut its values short.

## Readers starved a schema change
Sessions that blocked a schema change were terminated *between* two tries, by a guess at what they had locked. New readers took their place before the next try, and one that had locked
only the view was never found. Now a second connection terminates the sessions that `pg_blocking_pids` names *during* the try, while new readers queue behind the schema change.

## A table was denied while it existed
A black-box fault test got 42P01 (undefined table), 52 times, for a table that existed at the published LSN. The test's records are gone; reading the code shows two possible causes.
- **A head dropped the name too early.** The active head made the change first, and then waited up to 3 s for a silent spare. A spare dropped
  it while the active head was still held up. Now all heads first take the new catalog *with* the dropped tables (`CatalogSteps.keepingDropped`).
  The active head drops them once the spares are ready, just before it publishes, and the spares afterwards (`KnownTablesTest`).
- **A head that cannot be written to lacks a new name.** That is so with a full disk, and is **not fixed**: PostgreSQL looks the name up before any
  code of ours runs, and closing the head to readers would itself be a write. The only cure is to hold the whole site for a broken spare.

## A table of 600 columns without a key
The expression of such a table's index named every column, and did not fit into a row of `pg_index`. The index only narrows the search, since the whole row's text is
compared afterwards. So it now covers the first 100 columns.
