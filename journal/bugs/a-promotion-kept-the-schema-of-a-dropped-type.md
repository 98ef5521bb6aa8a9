# A promotion kept a dropped schema that had held only types or routines

Fixed. Wrong answer.

**Found by.** The fuzzer's schemas, switched over and back (`RandomSwitchoverTest`).

**How it showed.** The promoted database had an empty schema that the source had dropped or renamed, and `CREATE SCHEMA` with that name failed.

**Cause.** [The earlier fix](a-dropped-schema-stays-on-the-replica.md) knew only the schemas that had held a table's view.

**Fix.** A promotion drops every empty schema of Tidemark's role that the source lacks. One that never held such a view stays if it has a comment, or if another role has a right in it.

**Cost.** An empty schema that was made by hand with Tidemark's role, and never granted, goes too.

**Test.** `WayBackTest.typesThatNoTableUsesAnyMoreAndARenamedSchemaPublicAreNoObstacles`
