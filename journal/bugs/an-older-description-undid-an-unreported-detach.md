# An older description undid a `DETACH` that no trigger had reported

Fixed. Wrong answer.

**Found by.** `UnreportedDdlTest`.

**How it showed.** Once, in `UnreportedDdlTest`: after such a `DETACH`, the parent still had the partition's row beside the rest of that transaction. Announcing a description from before
the `DETACH` by hand gave the same answer, for a moment. That the comparison had done so in the first failure is inferred.

**Cause.** The comparison of the schemas reads a description, waits, and announces what differs. The look at the catalogs can record an unreported move meanwhile. No transaction is known for that, so the
description did not count as old. It put the partition back with the parent open, and the look did not examine the table again, since its rows in the catalogs had not changed.

**Fix.** A description from no trigger that changes a table's parents or name closes them, or it. The look examines a relation again whenever capture's record of it has changed.

**Cost.** None.

**Test.** `CatalogUpdaterTest.anOlderDescriptionDoesNotPutAPartitionBack...` and `....aComparisonThatUndoesAnUnreportedMove...`. Without the change to `CatalogUpdater`,
`UnreportedDdlTest.anOlderDescriptionDoesNotUndoIt` failed in only one run of five: it has to read before the next look closes the table.
