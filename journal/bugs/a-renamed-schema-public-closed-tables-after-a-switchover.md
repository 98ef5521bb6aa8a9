# After a switchover, a renamed schema `public` closed the tables that use its types

Fixed. Stop.

**Found by.** The fuzzer's schemas, switched over and back (`RandomSwitchoverTest`).

**How it showed.** The source had run `ALTER SCHEMA public RENAME`. The switchover exited with 1, and the old source had closed every table with a type of that schema: "schema s1 belongs to keeper, whose code Tidemark does not run". The new primary also lacked that schema's comment.

**Cause.** The old source's schemas are given to Tidemark's role. They were listed by an OID of 16384 or more, or by the name `public`. The renamed one has neither.

**Fix.** It is known by its OID. The usual comment is left out only under the name `public`.

**Test.** `WayBackTest.typesThatNoTableUsesAnyMoreAndARenamedSchemaPublicAreNoObstacles`
