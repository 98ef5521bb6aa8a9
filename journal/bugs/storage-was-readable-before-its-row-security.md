# `pg_read_all_data` could read rows on their way to a table with row security

Fixed. Security.

**Found by.** [An independent test of nightly work](../an-independent-test-of-nightly-work.md), and the work on its finding.

**How it showed.** On row versions, one transaction created a table, filled it and enabled row security. Between those barriers a member of `pg_read_all_data` could read the storage.
On real tables, `tidemark_data.stage` and `fragment` never had row security, so such a member could always read the chunks of large transactions.

**Fix.** On row versions, new storage shows such members no row until its transaction's end (`StoragePolicy.hold`). That is done only if the replica has one, and for up to 200 tables at once with the default lock table.
On real tables, those two always have row security. So a dump by such a member needs `BYPASSRLS`, or `-N 'tidemark*'`.

**What is left,** on row versions. While no table has row security, such a member can read what is staged. It can also read a table's unpublished rows, also those that a transaction adds to an existing table before it enables row security.
Only row security on all storage, always, would end that. `pg_dump` refuses any table that has it, so every such dump would fail, and a parent's [groups](../partitions.md) would be lost. The manual says to give readers no such membership.

**Test.** `NewStorageRightsTest`, `SourcesObjectsTest.aTableWithRowSecurityCanBeDumpedButNotReadOnItsWay`
