# A table that had become a view stopped a switchover behind the fence

Fixed. Stop.

**Found by.** The fuzzer's schemas, switched over and back (`RandomSwitchoverTest`).

**How it showed.** In PostgreSQL 15, a rule named `_RETURN` turns an empty table into a view. The switchover then found that the catalogs differ, and exited with 1 before *convert*.

**Cause.** Such a view's columns keep `attnotnull`, which means nothing there, and which no statement can set.

**Fix.** The inventory leaves it out for views.

**Test.** `WayBackTest.typesThatNoTableUsesAnyMoreAndARenamedSchemaPublicAreNoObstacles`
