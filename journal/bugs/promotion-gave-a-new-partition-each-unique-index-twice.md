# After a lost source, a new partition had each unique index twice

Fixed. Status.

**Found by.** A developer, while fixing [renamed columns in a promotion](promotion-kept-a-partitions-old-bound.md).

**How it showed.** A column was renamed and a partition created just before the source was lost. The partition had two equal indexes for each key on that column.

**Cause.** A new name is always quoted, and PostgreSQL quotes only where it must. The texts of the indexes were compared as they stood.

**Fix.** They are compared without needless quotes. The key's index is then also kept, and not built again.

**Cost.** None.

**Test.** `LastRevokeTest.aNewPartitionWithARenamedColumnGetsEachIndexOnce`
