# A resync of everything turned a user's view into a table's, with that user's grants

Fixed. Security.

**Found by.** The review of the code at format 6.

**How it showed.** A user of the replica had a view with the name and columns of a source table. After `resync --all` it showed the table's
rows, to whomever that user had granted it.

**Cause.** `ReaderViews.replace` ran `CREATE OR REPLACE VIEW` without the check that a schema change makes. And any view that called
`tidemark.guard()` counted as Tidemark's own.

**Fix.** The name must be free, or the table is closed with that reason. A view is Tidemark's only if its owner is `tidemark_views` or has
Tidemark's rights.

**Cost.** A replicated view that an administrator has given to an ordinary role no longer counts as Tidemark's.

**Test.** `NamesakesTest.aResyncOfAllTakesOverNoViewOfAUsers`
