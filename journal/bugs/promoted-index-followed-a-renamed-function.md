# A promoted index called the replica's function, and not the source's

Fixed. Status.

**Found by.** A tester of [the renaming of the replica's own functions](promotion-replaced-a-function-of-the-replica.md).

**How it showed.** The replica had its own function with the signature of one that an index of the source's calls, and so Tidemark had built that index with it. After the promotion
the source's index was on `replica_OID_NAME`. It served none of the applications' queries, and the report did not list it.

**Cause.** Indexes were matched by their text, before the function was renamed.

**Fix.** An index that depends on a function which will be renamed matches none of the source's. It is dropped, and the source's is built.

**Cost.** That build.

**Test.** `NamesakesTest.anIndexOfTheSourcesDoesNotFollowTheFunctionThatMakesWay`
