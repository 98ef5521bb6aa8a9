# A promotion kept a dropped schema that had held only types or routines

Fixed. Wrong answer.

**Found by.** The fuzzer's schemas, switched over and back (`RandomSwitchoverTest`).

**How it showed.** The promoted database had an empty schema that the source had dropped or renamed, and `CREATE SCHEMA` with that name failed.

**Cause.** [The earlier fix](a-dropped-schema-stays-on-the-replica.md) knew only the schemas that had held a table's view.

**Fix.** A server notes each schema whose name the source gives up. One that comes and goes between two published LSNs is still missed.

**What failed.** The first fix dropped every empty schema of Tidemark's role that nobody else had a right in. An independent test showed that this took an administrator's own, with its default privileges.

**Test.** `WayBackTest.typesThatNoTableUsesAnyMoreAndARenamedSchemaPublicAreNoObstacles`, and `ReplicaRemainsTest.readersKeepTheirSchema…` for the schema that stays
