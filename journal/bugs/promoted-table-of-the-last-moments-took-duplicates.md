# After a lost source, a table that was made in the last moments took duplicates

Fixed. Wrong answer.

**Found by.** A tester of the fix for [new partitions](promotion-leaves-out-the-parent-of-a-new-partition.md).

**How it showed.** A table with a `UNIQUE` column was created, and the source was lost before the definitions were read again. The promoted table had an index there that was not unique. The report only said to check its definitions.

**Cause.** The replica keeps only the key unique, so a schema change did not say which other indexes are.

**Fix.** It says so, and the promotion builds them as unique for a table that the reading lacks. One that names a user's function or operator class is listed instead.
They are indexes, with names of Tidemark's. A [deferrable constraint](promotion-made-a-deferred-constraint-immediate.md) is only listed. The table's checks, defaults and exclusion constraints are still among the DDL that the report says is missing, like a new unique index of an older table.

**Cost.** The catalog has the text of each unique index twice. Such a table takes writes only once they are built.

**Test.** `LastRevokeTest.aTableThatWasNotReadHasItsUniqueIndexes`
