# Another role's table was taken for a closed table's last whole rows

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** By reading. A role that may create schemas on the replica could make `tidemark_retired_9..._0_0.versions_rates_16400`. When `rates` was closed,
that table would be kept in place of the real rows. A promotion would give its rows as the last whole ones, and run its triggers with Tidemark's rights.
With other such names, the role could stop `resync --all` (seen in the test), the sweep, or a promotion behind the fence (`tidemark_retired_tables`).

**Cause.** Retired schemas were known by their names alone, and some of those names could be foreseen.

**Fix.** Only a schema whose owner has the rights of Tidemark's role counts. The schemas that storage is moved to have a random part in their names. A promotion
takes `tidemark_retired_tables` when it plans, or adds a number if that is taken.

**Cost.** None.

**Test.** `LastWholeRowsTest.anotherRolesSchemasAreNeitherTakenForThemNorInTheWay`
