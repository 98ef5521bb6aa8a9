# A promotion took an object of the replica for the source's of that name

Fixed. Security.

**Found by.** The review of the code at format 6.

**How it showed.** A replica user's view over `pg_authid` got a superuser as its owner, so that user became one. A source user's view gave
that user grants on a table of the replica's own. In the same way a promotion set the value of the replica's own sequence, handed over its
domain, and dropped its index.

**Cause.** Each step went by name, and was run whatever had become of the step that creates its object.

**Fix.** A step says which facts it provides and needs (`ConversionStep`), and `StepRunner` runs it only when all steps that provide those
are done. It needs its own object, and the relations that its text names. For functions, types, operators and schemas, which may be there
already, a guard runs before and after the statement: the name must be held by a role with Tidemark's rights, or by its owner on the source
(`SourceNames`). The same query refuses the promotion before the fence (`PreFenceChecks`).

**Cost.** A promotion is refused while an ordinary role of the replica holds the name of one of the source's objects. A view that reads a
relation which was left out is left out too, even if the replica has one of that name. The stored definitions gain `names`, `server` and
`creates`, and `tidemark.promotion_step` gains `guard`, `provides`, `needs` and `on_failure`.

**Test.** `NamesakesTest.aStrangersNamesakeIsRefusedBeforeTheFenceAndNeverUsedBehindIt`,
`NamesakesTest.theReplicasOwnObjectsKeepTheirOwnersGrantsAndValues`
