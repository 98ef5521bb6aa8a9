# An old snapshot ran an aggregate that had been replaced since

Fixed. Wrong answer.

**Found by.** Reading the fix for [changed definitions](../closed-books.md).

**How it showed.** One commit changed a row from 5 to 7, and an aggregate's initial value from 0 to 100. An older `REPEATABLE READ` transaction on the replica got 105. By reading, so it is for a cast or operator that is created or dropped.

**Cause.** A view or routine refuses an older snapshot by a guard in its own text. These objects have no text to put one in. PostgreSQL itself answers in the same way, but the replica promises the source's state at one LSN.

At a cut-off every table refuses, by `unguarded_change`, but an old snapshot cannot see that table's new row. So a `REPEATABLE READ` transaction at a cut-off was wrong too, and so was one after a type had been replaced.

**Fix.** The LSNs that such changes concern are also written into the text of `tidemark.unguarded_lsns()`, in the same transaction. PostgreSQL reads that from today's catalogs, as it reads the aggregate. Every table gives a snapshot at one of those LSNs 40001.
A sequence would be seen too, but before the commit, and after a rollback.

**Cost.** Such a change ends every older `REPEATABLE READ` report at its next table, whether or not it uses the object. Other readers test one constant more.

**Test.** `TodaysDefinitionsTest.atACutoff`
