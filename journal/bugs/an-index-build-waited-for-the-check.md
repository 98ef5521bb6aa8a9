# An index build waited for `check`

Fixed. Harm to the source.

**Found by.** The review of the code at format 6. An untraced finding of the fuzzer, from format 6 or earlier, fits it.

**How it showed.** During `check` or a first start, `CREATE INDEX CONCURRENTLY` on any table waited for an unrelated open `ALTER
TABLE`. The log of the fuzzer's seed 3130027 shows the same two waits.

**Cause.** Describing the tables waited for that table's lock without a timeout, and kept its snapshot meanwhile.

**Fix.** `describeAllSteadily` gives up on a lock after 50 ms, says so, and tries again in a new statement.

**Cost.** None.

**Test.** `OwnConnectionLocksTest.anIndexBuildDoesNotWaitForTheCheckOfAnotherTable`.
