# A full resync still left some grants to another table

Fixed. Security.

**Found by.** A tester of the fix for [a-grant-passed-to-another-table-in-a-full-resync](a-grant-passed-to-another-table-in-a-full-resync.md).

**How it showed.** Another table or column had taken a name on the source, and `resync --all` reused its view. Three kinds of grant stayed on it:
one on a column that a reader had made with its grant option; the same, if it was committed only after the resync; and any, if the owner of two schemas
swapped their names around Tidemark's `REVOKE`. The last also left a dropped table's placeholder, which everyone may read, to a table that returned.

**Cause.** [The revocation](a-grant-passed-to-another-table-in-a-full-resync.md) ran as the view's owner and by name, and nothing checked its result.
PostgreSQL does not follow a grant option on a table to the columns that were granted with it.

**Fix.** Views are found by their schema's present or first name, and a revocation is rolled back unless the view has had its name throughout (`on_view`).
What a reader has granted is revoked through that reader, and its open transaction is ended. Tidemark looks again until no grant is left.

**Cost.** The filling starts again if such a schema is altered at that very moment. It stops, and says so, at a grant that cannot be revoked,
as when its grantor has since become a superuser. Drop that view.

**Test.** `ReadersGrantsTest.nor*`
