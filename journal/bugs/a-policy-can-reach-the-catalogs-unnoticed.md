# A policy can reach the replica's catalogs unnoticed

Fixed. Security.

**Found by.** An independent test of the fixes to roles and policies.

**How it shows.** A policy's function puts the name `pg_class` together for `EXECUTE`, and hides rows while it finds an unlogged table. The replica shows them.

**Cause.** Readers of the catalogs are found by their text, and by a list of names. That misses dynamic SQL, and catalogs that are not listed, such as `pg_roles`.

**Fix.** A routine counts as a reader of the catalogs if it has an `EXECUTE` whose command is not one plain literal, or calls `query_to_xml()` or its like.
So does one that reads any relation of `pg_catalog` but the lists of time zones, or calls a function that describes objects, such as `pg_get_viewdef()`. No policy that reaches one is carried.

**Rejected.** Taking every name `pg_...` for a catalog. That was built first, and an independent test found that it denied the readers of a policy on a column `pg_id`.
Looking at the session's locks after the policy has run. That would be exact for dynamic SQL, but costs a scan of the lock table for each row, and a client's own queries of the catalogs leave the same locks.

**Cost.** A policy whose function puts harmless SQL together denies its readers too (42501), and `tidemark.not_carried` names the function. So does one that reads `pg_roles`.

**Test.** `ReplacedObjectsTest.aPolicyIsCarriedOnlyIfItsDynamicSqlCanBeRead` and `aPolicyIsNotCarriedHoweverItsFunctionNamesTheCatalogs`.
