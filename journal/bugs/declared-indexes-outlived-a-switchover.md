# Declared indexes were restored under another database's table ids

Fixed. Status.

**Found by.** A reading of the merged code; [the merge](../merging-growth.md).

**How it showed.** After a switchover, the new replica had the declarations of the former one, under the OIDs of the former source. A table that had such an OID would have got the index.

**Cause.** The record in ZooKeeper was valid for one `lsnEra`, but only a switchover that needs an offset begins another.

**Fix.** It names the source's system identifier and database, which is what the OIDs belong to.

**Test.** `SwitchoverLeftoversTest`
