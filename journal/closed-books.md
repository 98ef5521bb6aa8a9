# The closed books never change

## The problem

Independent tests found that one report at one [cut-off](cutoffs.md) could give two totals, that an export could mix two states, and that a second call destroyed the first state.
Most of it had two causes. A name was looked up again at each use. And changed code was found by searching the statement's text.

## A name only leads to an LSN

| Option | Against |
|---|---|
| Names never move | The source keeps no list, and a copy that has lost the first commit would decide otherwise than its peer |
| A session stays at the LSN that it first resolved | A pooled session would keep an old `latest` for good |
| **The earlier commit stays as `NAME@LSN`, and a session that had confirmed the name is refused** | Disk, so those go first at the cap |

The confirmation is the call that the documents already asked for. A procedure that sets and checks in one step would have broken every report that follows them.

## Each object guards itself

A better search cannot see dynamic SQL. Refusing the whole cut-off after any deployment would have everyone turn the check off.

| Where the guard is | Outcome |
|---|---|
| A view's `WHERE` | Skipped under a `LEFT JOIN` on PostgreSQL 18, and when a reader's condition folds to false. Kept for views that replace nothing, since it costs no plan |
| The last arm of a `UNION ALL` | Skipped under `LIMIT` |
| **The first arm, as a function scan** | Always runs. A join cannot pass its condition into the view |
| `PERFORM` at the start of PL/pgSQL | Would set `FOUND`, and a handler would cover it |
| **The first declaration** | PL/pgSQL allows a second `DECLARE`, so the rest of the body need not be parsed |

The guard is added after the object has been made from the source's text, since the catalog then has a view's column types and a routine's exact body.
The first version printed each column's collation by name. On a head `"default"` is a copy of the real one, so a replaced view with a text column was missing until the next retry. An existing test showed that in one run of two.

**Since when?** Dating a change by the LSN that publishes it is wrong both ways. A deployment just before a cut-off would be refused there, and one that is reverted just after it would not be seen.
A new head or a rebuilt server has seen no change at all. So a server is first given the definitions of each cut-off that it has passed, which the copies keep for exports anyway (`DefinitionHistory`). The same serves an upgrade.
A single server answers during its upgrade, and has no guards until the gate first follows its definitions after that. Until then it [refuses cut-offs and pins](bugs/nothing-guarded-a-cutoff-during-an-upgrade.md).

**What no guard covers.** An aggregate has no body, a `STRICT` function does not run for a null, and a dropped cast leaves nothing behind. Those make every table ask for `tidemark.allow_new_definitions`, [also in an older snapshot](bugs/an-old-snapshot-runs-a-replaced-aggregate.md).
So does [a function that a guard would give a snapshot of its own](bugs/a-guarded-row-constructor-can-get-its-own-snapshot.md).
A stub under a dropped table's name would hide its namesake from readers of the present. So a table's guard gets the reader's search path.
A routine that the operator has made by hand for an index is left as it is.

A routine's *old* text has no guard, so [each table's plan notes a version of the routines](bugs/a-statement-ran-an-old-function-on-new-rows.md).

A first version made every guarded routine `STABLE`. A test then could not index a new function, because another had left a cut-off. Only one that replaces another needs it.

## Pins and rollbacks

A session has no cheap state that outlasts a rollback. A sequence cannot be set in a read-only transaction, drivers deallocate prepared statements, and testing an advisory lock by releasing it logs a warning.
But a custom setting that was rolled back is empty and not null. So only sessions that have ever pinned look at `pg_locks`.

## Rewritten tables

Copying a table's rows at a migration would stop the collector for as long. Keeping the retired storage costs no work. Its row in `kept_storage` is made with the first change after the cut-off,
so a copy that has missed that, by an upgrade or a rebuild, has none and refuses. The cap gives up such storage before any cut-off: otherwise one large rewrite would end them all.

`RandomMigrationsTest` repeats queries and exports at cut-offs and pins after random migrations, kills and moves of the name. It ends with a new head, and with `-Dbooks.thorough` it also rebuilds a copy.
It fails in both pairings if the first arm of views does nothing, and also if routines get no guard.

None of the costs above was measured.
