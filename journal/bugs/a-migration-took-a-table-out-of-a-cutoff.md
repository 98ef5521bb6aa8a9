# A migration took a table out of every earlier cut-off

Fixed. Lost data.

**Found by.** An independent check of the limits that the documents admit.

**How it showed.** After `int` to `bigint`, the table could be neither read nor exported at a cut-off that was still listed as kept.

**Cause.** The collector swept the storage that the change had retired, and a view shows only the present columns.

**Fix.** A copy keeps that storage, and dropped columns, while an earlier cut-off lasts (`KeptStorage`). An export reads it from the shards. `cutoff list` names the changed tables. Readers still get 55000 for them. So does an export if the storage did not fit under `apply.cutoff-cap`, or the copy was rebuilt from its peer. [A changed type](a-renamed-type-took-its-tables-out-of-an-export.md) came later.

**The finder's case** does not confirm the cut-off, and so now gets 55000 whatever else holds. A copy that confirms it restores the export, and finds the old row with the old type.

**Cost.** Disk, within the cap. A dropped table's or column's values stay on the replica until the earlier cut-offs end.

**Test.** `ExportTest.itHasTheTablesOfTheCutoffAfterAnyMigration`
