# A single server denied a table before its drop was published

Fixed. Wrong answer.

**Found by.** The promise check at format 6.

**How it showed.** With no fault, a dropped or renamed table gave 42P01 at a consistent LSN at which it existed: for some 50 ms, or for as
long as Tidemark was down if it died just then.

**Cause.** The worker's transaction removed the view, and the gate published that commit later.

**Fix.** That transaction leaves a placeholder under each name that it frees (`FreedNames`), which raises 40001. A trigger on
`tidemark.consistent` drops it in the transaction that publishes the LSN, and a new table or type, or a promotion, takes the name at once. The
first attempt left the removal to the collector, but the catalogs then listed a table for a second after its drop was published.

**Cost.** Each publishing statement makes one more look-up in `pg_depend`. A placeholder that a reader has locked stays until a later one, and
raises 42P01 meanwhile. One change keeps as many names as a third of the lock table allows, 426 with PostgreSQL's defaults. Copies have
new objects.

**Test.** `KnownTablesTest.aSingleServerKeepsANameUntilItsLossIsPublished`
