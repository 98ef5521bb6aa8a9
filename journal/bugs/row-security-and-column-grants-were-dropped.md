# Readers of the replica got past the source's row security and column grants

Fixed. Security.

**Found by.** A trial of the documented recipe for a reader, on a schema with policies.

**How it showed.** A branch saw 599 customers where the source showed it 326. A role with grants on some columns read `staff.password`, also after a promotion. `check` said nothing.

**Cause.** The replica has neither policies nor grants, and the recipe grants every view. A promotion passed that grant on to the table.

**Fix.** The catalog has each relation's `ReadLimit`s, and its view raises 42501 for a role that one of them would limit ([the design](../read-limits.md)). A promotion gives such a table only the
source's grants. `check` names the tables. A policy keeps members of `pg_read_all_data` out of the storage.

**Cost.** Such a role reads nothing of the table, not even its own rows. `GRANT` and `REVOKE` on the source's tables each scan `pg_class`, and `pg_attribute` if a column was written. The views of other tables are unchanged.

**Test.** `ReadLimitsTest`, `CatalogUpdaterTest.aLimit*`
