# A `GRANT` failed beside a transaction that dropped the table's key

Fixed. Harm to the source.

**Found by.** Known at format 6.

**How it showed.** Before PostgreSQL 18, it failed with "tuple concurrently updated".

**Cause.** Tidemark set a replica identity in the user's transaction, which changes the table's row in `pg_class`.

**Fix.** On those releases the trigger only unpublishes the table, unless the transaction has changed that row itself. The resync sets the identity.

**Cost.** An empty table that loses its key is now closed for a moment too.

**Test.** `NeighboursTest.aGrantPassesBesideADroppedKey`
