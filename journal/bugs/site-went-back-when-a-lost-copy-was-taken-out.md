# A site went back when a lost copy was taken out of the file

Fixed. Wrong answer.

**Found by.** The review of the code at format 6.

**How it showed.** The active head and the copy that it read were lost, and the other copy was behind, so the spare head refused. The lost
copy was taken out of the file. The spare head then opened at the LSN of the copy that was behind.

**Cause.** If all copies of a shard are current, the highest of their LSNs bounds what was published. The gate took the file's copies for all
that the shard ever had.

**Fix.** The row of `shard_is_current` records how many copies the shard had when it was written, and is deleted by the first gate or apply
node whose file says otherwise. The copy is then no witness until it has reached the gate. A copy that replaces another is not current in any case.

**Cost.** After a copy is added or removed, the shard's others vouch for no head until they have caught up once. The table has a new column.

**Test.** `ChangedSiteTest.aCopyThatIsBehindDoesNotVouchForOneThatWasTakenOutOfTheFile`
