# After a lost source, a promotion went by a partition's old bound, and by columns' old names

Fixed. Wrong answer.

**Found by.** A tester of the fix for [new partitions](promotion-leaves-out-the-parent-of-a-new-partition.md).

**How it showed.** A partition was attached again with another bound, or a column of the partition key was renamed, and the source was lost before the definitions were read again. The promoted database denied the parent with 42P01.
If the rows fitted both bounds it kept the old one. The indexes on a renamed column were left out, also the primary key.

**Cause.** The catalog's bound was used only for a partition that had another parent in the reading. Keys and indexes had the reading's names, and the tables the catalog's.

**Fix.** The catalog's bound comes first whenever it has one, at any level. Partition keys and indexes follow their columns' numbers to the new names. [A bound with a user's type](promotion-leaves-out-a-parent-whose-key-was-not-read.md) is still missed.

**Cost.** Such a partition is scanned, and so are those below it.

**Test.** `LastRevokeTest.partitionsThatWereAttachedAgainHaveTheirNewBounds` and `keysAndIndexesFollowTheirColumnsToNewNames`
