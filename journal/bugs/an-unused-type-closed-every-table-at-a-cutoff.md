# A change to an unused type closed every table at earlier cut-offs

Fixed. Stop.

**Found by.** An independent test of the guards of cut-offs.

**How it showed.** After `ALTER TYPE ... ADD ATTRIBUTE` on a type that nothing uses, each table gave 55000 at the cut-off.

**Cause.** [A replaced type refused all readers](a-changed-type-changes-a-cutoffs-answers.md), since any statement can cast to it.

**Fix.** A reader is let through if every view and routine that uses the type has a guard, nothing else depends on it, and neither the session's statements nor the replica's own code have its name (`is_behind_guards` in `changed-types.sql`).
A type that a column or another type uses still refuses every table, and so does one that was dropped or renamed afterwards.

**Cost.** At such a cut-off, each table that is read makes that search; not measured. It missed [a name that dynamic SQL puts together](dynamic-sql-saw-a-new-label-at-a-cutoff.md).

**Test.** `TodaysDefinitionsTest.atACutoff`
