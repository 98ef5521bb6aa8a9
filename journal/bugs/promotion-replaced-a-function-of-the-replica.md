# A promotion overwrote a function of the replica's administrator

Fixed. Wrong answer.

**Found by.** A tester of the operator's tools.

**How it showed.** The replica had a function with the signature of one of the source's. After the promotion the replica's own view on it gave another answer, and the report said nothing.

**Cause.** `pg_get_functiondef` prints `CREATE OR REPLACE`.

**Fix.** If the two definitions differ, the replica's function is renamed to `replica_OID_NAME` in the step that makes the source's, and the report says so (`OwnObjects`). Views follow it.
Leaving the source's out instead, as with a view, would bind the source's triggers, defaults and checks to the replica's function.

**Cost.** What calls the replica's function by name, such as a PL/pgSQL body, gets the source's. A copy of the source's function that is printed differently is renamed too.

**Test.** `NamesakesTest.theReplicasOwnFunctionMakesWayUnlessItIsACopyOfTheSources`
