# Two layouts behind one interface

**Decision:** a site has the layout `versions` or `tables`. They share all bookkeeping, the catalog, the loader and the following of definitions. `SiteLayout` has what differs.

## The problem

Views over row versions cost 54 µs a row and make a look-up 7 to 16 times slower than on a standby. Real tables end both, but cannot serve shards, cut-offs or a server without the extension.
So both have to exist, and the 119,000 lines of `node` should not ask everywhere which one they have.

## Options

| | Outcome |
|---|---|
| A bookkeeping of its own for real tables | Not built. The checks of identity and history, the status, trimming, `wait` and quarantine read some twenty tables. Each would have needed a second version |
| Split `install.sql` into a common part and one for each layout | Not done then ([but see below](#the-layouts-as-siblings-in-the-tree)). The functions that follow definitions call those of cut-offs, placeholders and former views, and the upgrade compares that script statement by statement. A split would have changed what formats 5 to 7 are upgraded by |
| **Install the whole script, and the layout's own on top** | Chosen. A site of real tables has some empty tables and unused functions. It replaces two functions (`find_cutoff`, `pin`) and drops one trigger |

The last made real tables cheap to add. The first run of the initial sync worked, and grants, views, routines, roles and types were carried with no change to their SQL:
`followed.relation` just names a table where it named a view.

## How the guard learns what the bookkeeping knows

The extension has a flag for each database and a row for each table. Two triggers keep those in step with the old tables, so no caller changed.

- Whoever writes `tidemark.serving` vouches or unvouches: the gate, a reopening node, a rebuild, a retirement.
- `tidemark.guard()` has six rarer terms, such as a role that has lost a right on the source. Calling it for each statement would cost what real tables are meant to save. So a trigger on those terms' tables sets one flag, and only then does the extension call SQL.
  A quarantine uses the same flag, which also gives it its LSN: it closes the table only once the consistent LSN has reached it.

A revocation uses it too. PostgreSQL checks privileges in a cache, which a `READ COMMITTED` transaction that has its locks does not renew: an independent test read later commits that way.
Asking for the privilege again would read the same cache, and a lock would make each `REVOKE` wait for reports. So the members of the role that lost it are refused, on that relation, in transactions that began before the
commit was known to have sent its invalidations. The flag stays on until those have ended.

## Row security

| | Outcome |
|---|---|
| Real policies | Not yet. The tables belong to Tidemark's role, so the source's owner would not be exempt, and policies would go by the replica's memberships. It needs real owners first |
| A policy that raises an error | Rejected by reading. It runs for each row, after the reader's leakproof conditions, so an error or none tells whether a row exists |
| **The extension asks `tidemark.admit()` with the role whose rights count** | Chosen. It depends on no plan, and works through a view's owner. Row security is still turned on, with a policy that admits all, or `pg_stats` would show values |

## Where NOT NULL and the partition key come from

The definitions have both, but a report of them can be unprintable or late, and a `NOT NULL` that outlives its drop rejects rows. So they joined the description that is checked against the catalogs (`Declarations`).
They are not in `Table`: there a `SET NOT NULL` would have counted as a change of shape, which closes tables, and every catalog from before format 8 would have differed from its source.
The key is sent as column numbers, since `pg_get_partkeydef()` locks the table.

## The initial sync starts over

A resumed sync finds changed rows by a tag in `_tm_from`, and a real table has no such column. Keeping each row's place beside it would take a table as long as the data. An interrupted sync copied all again, until [pieces were found by their transactions](commands-on-real-tables.md#a-sync-that-resumes).

## The layouts as siblings in the tree

Real tables were added beside packages that had been written for row versions. They imported 18 classes from four of those, and through them the views.

| | Outcome |
|---|---|
| Move whole packages under `versions` | Not possible. `ddl`, `layout` and `view` each held classes of both kinds |
| Install on a site of real tables only what it uses | Not built. The shared SQL still calls functions of views, and the sweep reads their tables. It would change what is stored, for no gain to users |
| **Move class by class, and split the scripts, but install them all** | Chosen. A few small cuts untangled the shared classes. `ImportRulesTest` holds the boundary |

`pg_dump --schema-only` of a freshly installed copy (13,482 lines) and head (11,118) was the same before and after. The order of the statements differs, so the record of format 8 was sorted anew.

**Still shared, though mostly for row versions:** the collector, which sweeps on real tables too; `FormerState` and `LastWholeRows`, which that sweep asks; the gate's connections to heads, and their part of the controller;
and much of the rewinding and converting in a promotion. Separating those would change behaviour, and not only names.

## Wrong guesses

- That a sync never keeps tables if it does not resume. It does: after a table could not be read, the storage is built again around the loaded ones. The fuzzer found them empty [in its first two rounds](bugs/a-sync-that-left-a-table-out-emptied-the-others.md).
- That default privileges should be taken back from a real table. They are how a reader gets the tables of a source without definitions, as documented. Now they give `SELECT`, and the guard counts only the source's grants on a table with limits.
