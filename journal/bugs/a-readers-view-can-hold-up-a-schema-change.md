# A reader's view could hold up a schema change, and so the replica

Fixed. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** Any role of the replica could make a temporary view with a constant of `regproc` that is the OID of a table's apply function. At
that table's next schema change Tidemark could not drop the function, and all tables stood still. A constant for its row type, a shard's view or a
head's portion did the same.

**Cause.** Such a constant needs no right on the object, and PostgreSQL records it as a dependency.

**Fix.** `discard()` drops these objects only if nothing depends on them. Otherwise it moves them to a retired schema, where a view refuses all
readers, and the sweep drops them later. An index stays until it is free.

**Cost.** A change of type that rebuilds such an index closes its table, which is resynced.

**Test.** `ReplicaUsersViewsTest.andOneThatDependsOnTidemarksObjectsStopsNothing`
