# A type that was renamed, altered or dropped took its tables out of earlier exports

Fixed. Lost data.

**Found by.** Seen in passing, with a renamed enum, and traced later.

**How it showed.** After `ALTER TYPE ... RENAME`, `export --as-of` an earlier cut-off failed for each table with a column of that type.

**Cause.** `KeptStorage` gave up such a table, in case its values would print otherwise. They do not: the replica never alters a type but to add a label. It retires the old one as it was, and the sweep spares it while kept storage uses it.

**Fix.** That refusal is gone.

**Cost.** None.

**Test.** `ExportTest.itHasTheTablesOfTheCutoffAfterAnyMigration`, with renamed and swapped labels, a changed composite type, a renamed range, and a dropped enum and domain.
