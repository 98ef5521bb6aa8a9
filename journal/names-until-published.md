# Keeping a column's name until its drop is published

**The problem.** PostgreSQL resolves names in its latest catalog. A worker makes a table's new view before the gate publishes that commit, so a dropped column [was denied early](bugs/column-was-denied-before-its-drop-was-published.md).
A view cannot lose a column in place, and publishing may neither wait nor fail.

| Option | Outcome |
|---|---|
| Make the views after publishing | New columns and tables are denied instead |
| The worker publishes in the transaction that makes the views | Goes round the gate's fence, a pause and a waiting site |
| A placeholder with the old columns, swapped by `ALTER VIEW` ([the patch](experiments/attempts/server-denies-a-name-that-exists.patch)) | Built earlier. A `REVOKE` on it was lost, and a view on it never worked. The swap needs a lock that any reader holds off, and on an idle source no later publish would try again |
| A *cover* with the old and the new columns, swapped in the catalogs | **Chosen** |

The cover refuses with 40001, as the new view would until then. Event triggers refuse `GRANT` and all that would be made on it, which ends both faults of the patch. The publishing transaction exchanges the two names by `UPDATE` of
`pg_class` and `pg_type`, as a head already did to get past a frozen reader. It takes only a lock that readers do not conflict with and workers do, so a worker that is changing the view again is passed over.
Such a cover was at first left to the next publish, and refused for good on an idle or paused source if the lock's holder rolled back. The gate now tries again every two seconds.
A cover takes over the columns of the one before it, so any number of changes can be unpublished. It has the true types of the columns that stay, or a statement that is prepared on it would keep a stand-in.

A new type may need a dropped table's name before the drop is published. A query looks a table up in `pg_class` and a type in `pg_type`, so the cover then has the name only in the former, and a composite type's own
row there gives way meanwhile. No `CREATE` statements could restore that state, so `pg_dump` raises 40001 while it lasts.

All of that takes a superuser. With any other role no cover is made, since a lost `REVOKE` is worse than an early error.

An active head usually changes its views in the transaction that publishes them, and needed none of this. A spare, and a change in several steps, did. Heads now use the same placeholders and the same trigger. Their state is
in the database, so it outlasts the gate, and each step holds only its own names, within its share of the lock table.
