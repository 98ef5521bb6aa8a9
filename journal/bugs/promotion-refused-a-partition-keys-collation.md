# A planned promotion refused a partition key with a collation of its own

Fixed. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A table was partitioned by `word COLLATE sorting.bytes`, and no column had that collation. The promotion said that the table cannot be partitioned on the replica.

**Cause.** The rehearsal ran before the conversion had created the collation.

**Fix.** Where a key names anything with a schema, the rehearsal first creates the source's schemas, extensions and collations, in its own transaction, which is rolled back.

**Cost.** None.

**Test.** `PartitionKeysTest.aKeyMayNameACollationThatNoColumnHas`
