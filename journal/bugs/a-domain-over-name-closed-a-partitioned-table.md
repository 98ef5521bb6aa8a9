# A domain over `name` closed a partitioned table at its first partition

Fixed. Stop.

**Found by.** A tester of clients.

**How it showed.** A partitioned table with a column of `DOMAIN label AS name COLLATE "default"` stayed closed once it had a partition: `cannot change collation of view column "f" from "C" to "default"`.

**Cause.** A parent without members showed `NULL::label`, which has the collation of `name` and not the domain's.

**Fix.** Its columns come from a column definition list, which gives them the collations that a table's would have.

**Cost.** None.

**Test.** `VirtualColumnsTest.aParentHasTheSameCollationsWithAndWithoutMembers`
