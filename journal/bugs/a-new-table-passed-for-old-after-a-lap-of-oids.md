# After the OIDs had wrapped, each new table resynced the tables with a `regclass` column

Fixed. Stall.

**Found by.** An independent test of old sources.

**Cause.** Capture keeps one hash of all names, and compared it with the hash of the objects up to the highest OID of that time. After a wrap, a new object has a lower OID, and looked like a rename.

**Fix.** The hash is an XOR, so any subset of today's objects that has the earlier hash proves that no name has gone. The order of OIDs is now only the first guess at that subset. The second leaves out the objects that were created last,
one by one, by the oldest `xmin` of their row and their dependencies (`object-names.sql`). A wrong guess can cost a resync, and never hides a rename. Nothing that is stored changes.

On a copy, the storage whose indexes a resynced table takes over is the last one before it on the circle of OIDs, and no longer the highest (`storage.sql`). That has no test.

**What was rejected.** Keeping all OIDs in capture's memory, which a restart loses. Keeping the gap in which the counter stands: OIDs are unique only within a catalog, so new objects get between old ones.

**Limits.** After a wrap, the second guess fails if an old schema is altered, or an old function replaced, after a new one of its kind was made and before the next comparison. That costs one resync.
A promotion drops a former source's stale extensions by falling OID, so after a wrap it may leave one that another needed.

**Test.** `AgedSourceTest`
