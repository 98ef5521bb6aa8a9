# A new partition's unique index was made on the table that had had its name

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A partition was renamed and a new one took its name, just before the source was lost. Both that name and its schema's needed quotes. In the promoted database the new partition took duplicates.

**Cause.** [What is added to the definitions for a new partition](promotion-leaves-out-the-parent-of-a-new-partition.md) has its present name. That was then replaced like the names in the reading itself.

**Fix.** Those items are left as they are.

**Cost.** None.

**Test.** `LastRevokeTest.aNewPartitionThatTakesAnothersNameGetsItsOwnIndexes`
