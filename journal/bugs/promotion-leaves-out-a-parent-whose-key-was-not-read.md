# After a lost source, a promotion left out a table that was partitioned by a user's function or type in the last moments

Fixed. Wrong answer.

**Found by.** Developers or testers of fixes before format 7; which of them was not recorded.

**How it showed.** A table was created whose partition key had a user's function, collation or type, and the source was lost before the definitions were read again. The promoted database denied it
and the tables above it with 42P01, and had their partitions as plain tables. A partition that was attached again with a bound of a composite type kept its old bound.

**Cause.** Such a key or bound was only in the readings of the definitions, [which could be older than the published LSN](promotion-lost-published-ddl.md).

**Fix.** [The definitions travel with their commit](../definitions-with-the-commit.md). The bounds, keys and defaults that used to travel with a schema change are gone, and so is the code that completed a reading from them.

**Cost.** That of the design. No promotion makes an operator class, so a table that is partitioned with a user's own is listed, as in a planned one.

**Test.** `LastRevokeTest.whateverTheirKey`, `aBoundOfACompositeTypeComesWithItsCommit`
