# After a lost source, a promotion left out a partitioned table that was made in the last moments

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A partitioned table was created, by itself or as a partition, and the source was lost before the definitions were read again. The promoted database denied it and the tables above it with 42P01.

**Cause.** A partition key was only in the definitions.

**Fix.** A key of plain columns travels with the schema change, like [a bound](promotion-leaves-out-the-parent-of-a-new-partition.md). It is the strategy and the columns' numbers, so it takes no lock, outlasts a rename and runs nobody's code.
The promotion makes the missing levels from the top down. [Other built-in keys](promotion-left-out-a-parent-with-a-built-in-key.md) followed later.

**Cost.** The trigger's message and the catalog carry the key. The partitions below such a table are scanned.

**Test.** `LastRevokeTest.soDoPartitionedTables`
