# A schema change waited for Tidemark's own index build

Fixed. Stall.

**Found by.** [The promise check](../promise-checks.md#a-schema-change-behind-an-index-build). Its test is `OwnUpkeepTest.anIndexBuildGivesWayToASchemaChange`.

**How it showed.** A commit took 13 s to show. A schema change was blocked by the session `tidemark index`.

**Cause.** An index of a large table is built concurrently, which waits for old snapshots and holds a lock meanwhile. The next change of that table gave the build as long as it gives a reader, `apply.evict-after`.

**Fix.** The build is ended after the change's first attempt, which lasts 0.4 s, and begins again afterwards.
