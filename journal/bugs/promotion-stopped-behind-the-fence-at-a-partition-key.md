# A promotion stopped behind the fence at every attempt, with no writable database

Fixed. Stop.

**Found by.** The review of the code at format 6.

**How it showed.** It took a partition key with its own operator class, or whose function takes a composite or calls an unqualified name; a
column name that the replica's release reserves; or a table without columns behind a head.

**Cause.** A whole family of tables was one step, whose failure stopped the promotion.

**Fix.** No step with a user's text stops a promotion any more. A family takes two steps: one exposes the tables with rows, and tries the
other, which makes the parents and joins them, in a subtransaction. If that fails, the partitions are plain tables and the parent is listed;
`promote` makes it once the cause is gone. Tidemark's storage stays until every table has been exposed. Functions of composite types come
before the tables, column names are always quoted, and a head partitions a table without columns by its whole row. A planned promotion tries
the partitioning first, and refuses before it stops the source.

**Cost.** A parent that is made by a later run lacks the grants that were made on the replica's view of it.

**Test.** `PartitionKeysTest.aParentThatCannotBeMadeIsListedAndItsPartitionsTakeWrites`,
`PartitionKeysTest.aTableThatCannotBeExposedKeepsItsRowsAndHoldsUpNoOther`
