# A composite key made the user's own publication refuse updates

Fixed. Harm to the source.

**Found by.** The review of the code at format 6.

**How it showed.** A table whose key has a composite type got `REPLICA IDENTITY FULL`. If a publication of the user's had a column list for it, every `UPDATE` failed with 42P10.

**Cause.** Such a key counted as none.

**Fix.** It counts while a publication has a column list for the table, as it does beside a virtual column. `CREATE PUBLICATION` has its tables described again.

**Cost.** Such a table is resynced when it gets or loses a column list. If `ALTER TYPE` makes two of its keys equal, it stays closed until they differ.

**Test.** `NeighboursTest.aCompositeKeyCountsBesideAPublicationWithAColumnList`
