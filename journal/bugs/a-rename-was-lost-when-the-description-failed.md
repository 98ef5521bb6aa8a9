# A table's new name was denied for a moment when the trigger could not describe it

Fixed. Wrong answer.

**Found by.** The fuzzer.

**How it showed.** A `REPEATABLE READ` transaction swapped the names of two tables. After its commit a reader got 42P01 for one of the names, until the next look at the catalogs.

**Cause.** If a description fails, the trigger reports the command's tables as invisible, which closes them. That report had no names, so they were closed under their former ones,
and the look took the report to account for any change. Here the old snapshot saw two versions of the renamed parent of an unlogged table, which `kind.sql` does not expect.
A lock on the table whose row type a column's default has does the same in any isolation level.

**Fix.** The report now has the name and schema of each table whose `pg_class` row the transaction wrote under an exclusive lock (`after-ddl.sql`), and `CatalogUpdater` takes them over.
The description still fails in both cases, and the tables are resynced.

**Cost.** One index probe for each table, only if a description fails. A table that is renamed out of the selection stays on the replica, closed and [under its old name](a-failed-description-gave-a-table-an-excluded-name.md), until the next comparison.

**Test.** `TriggerReportsTest#aTableThatCannotBeDescribedIsClosedUnderItsNewName`
