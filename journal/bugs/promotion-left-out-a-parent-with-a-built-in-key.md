# After a lost source, a promotion left out a new table that was partitioned by a built-in expression

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A table was partitioned by `lower(name)`, `date_trunc('month', at)`, an enum, or with a built-in collation or operator class, and the source was lost before the definitions were read again. The promoted database denied it and the tables above it with 42P01.
So it did for a table to which one that had partitions was attached then.

**Cause.** Only [a key of plain columns](promotion-left-out-a-new-partitioned-table.md) travelled with the schema change, and only tables with rows were moved to a new parent.

**Fix.** The event trigger prints a key if it holds the table's lock anyway, and if the key's tree has no OID that is not built in, no literal that names an object, and no `satisfies_hash_partition`. Such a key runs nobody's code.
A rename of a column prints it again; if that is missed, the catalog forgets the text. A partitioned table joins its new parent like any other, and passes that one's indexes on to its partitions. [Keys with users' objects](promotion-leaves-out-a-parent-whose-key-was-not-read.md) are still missed.

**Cost.** The key is printed in the user's DDL, and the message and the catalog carry it. The partitions below such a table are scanned.

**Test.** `LastRevokeTest.whateverTheirKey` and `aTableThatHasPartitionsJoinsItsNewParentWithThem`; `CatalogUpdaterTest.aPrintedKeyIsForgottenIfAColumnWasRenamedUnseen`

**Since then.** This fix and its unit tests are gone: [the definitions now travel with their commit](../definitions-with-the-commit.md), and `ReportedDefinitionsTest` covers that.
