# A type that no table used any more stopped a switchover, or closed a later table

Fixed. Stop.

**Found by.** The fuzzer's schemas, switched over and back (`RandomSwitchoverTest`).

**How it showed.**

1. A column had had a table's row type, and was dropped. Every switchover was refused, since "the replica keeps values as text".
2. A range type's last table was dropped before a switchover. Afterwards a new table used it, and a second site closed that table: "type already exists".

**Cause.** The catalog keeps a type after its last column has gone. The first check did not ask whether the replica holds anything for it. The new primary's catalog has only the types in use, so the second site took the others for its users' own.

**Fix.** Only types that exist on the replica count for the check. A site retires the types that the new catalog lacks, as in `resync --all`.

**A wrong guess.** The second was first sought on the old source, and in the range's move to another schema. Neither mattered.

**Test.** `WayBackTest.typesThatNoTableUsesAnyMoreAndARenamedSchemaPublicAreNoObstacles`
