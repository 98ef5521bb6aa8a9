# `verify` exited with 0 though an index that it could not read in full was damaged

Fixed. Wrong answer.

**Found by.** Known at format 6.

**How it showed.** With a BRIN index of the replica damaged by hand, a search finds nothing. `verify` names the index as not read, and exits with 0. The same goes for
an index with a function or operator class that is not built in, for one that the planner passes over, for a wrong entry of a row that a GIN, GiST or SP-GiST index does have, and for
a spare head's views. No way is known for Tidemark to do such damage.

**Cause.** `verify` reads an index only through queries, and a spare head refuses every reader.

**What was tried.** [Looking up every value](verify-missed-a-damaged-index.md) covers B-tree and hash, and [a scan of the whole index](verify-missed-rows-that-a-gin-index-lacks.md) finds the rows
that GIN, GiST and SP-GiST have lost. A look-up in those, or in BRIN, can read most of the table, so the work for all values grows with its square. No query chooses its index.
`amcheck` does not check GiST or BRIN, nor GIN before PostgreSQL 18.

**Fix.** Whatever is not read makes the result `incomplete`, and the exit code 1. `--rows` claims only the rows, and reads no index. A spare head holds no
rows, so it is compared with the active one by the definitions of each table's view and of all that this reads.

**Cost.** A script that verifies a table with a GIN, GiST, SP-GiST or BRIN index needs `--rows`.

**Test.** `VerifyTest.soIsOneOfAnotherKindAndWhatCannotBeReadIsNamed`, `anIndexThatThePlannerPassesOverOrThatHasAUsersFunctionIsReadToo` and `aSpareHeadIsComparedByItsDefinitions`
