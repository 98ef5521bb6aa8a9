# After a lost source, a promotion left out a partitioned table that had just got a partition

Fixed. Wrong answer.

**Found by.** The promise check.

**How it showed.** In the promise check, a partition was attached 0.3 s before the source was lost. The promoted database denied the parent with 42P01, and had its partitions as plain tables.

**Cause.** Bounds were only in the definitions, which are read about once a second. `PromotedTables` keeps a parent only if that reading has all its partitions.

**Fix.** The event trigger describes a partition with its bound, and the catalog keeps that. `NewPartitions` adds such a partition to the reading, with its parent's indexes and owner. The promotion checks its rows against the bound.
[A new partitioned table, and a key of a user's type,](promotion-leaves-out-a-parent-whose-key-was-not-read.md) are left.

**Cost.** A new field in the trigger's message and in the catalog. Such a partition is scanned before its family opens, and its indexes may have other names than on the source.

**Test.** `LastRevokeTest.partitionsThatWereNotReadJoinTheirParentWithItsConstraints`

**Since then.** This fix and its unit tests are gone: [the definitions now travel with their commit](../definitions-with-the-commit.md), and `ReportedDefinitionsTest` covers that.
