# A promotion or switchover went ahead with what its dry run had refused

Fixed. Stop.

**Found by.** A trial as a new user, in which an ordinary role owned the database.

**How it showed.** `switchover --dry-run` said that the command would fail. `switchover --yes` stopped the source, opened writes on the site, and exited with 1. The new primary had no replica until the operator had accepted the difference.

**Cause.** The dry run had a list of checks of its own. Only it looked for missing roles, for owners that Tidemark's role cannot act as, and for what needs something that is left out, such as a view on an excluded table.
Its first two checks also ignored `accept`, and objected to a role that only an excluded table names.

**Fix.** Both call `PreFenceChecks.rehearse`. It marks the steps that would fail for a role (`RoleObstacles`), follows the plan to all that needs them, and refuses with one list. Each entry has the name under which the real step would fail, so one `accept` serves before and after.

Calling the dry run's old checks from the real command was the first idea. A missing role could then never have been accepted.

**Cost.** A planned promotion that used to open writes and exit with 1 now refuses. While the replica lacks a table's last DDL, the plan leaves out things that will be there in a moment. The command then catches up and plans again, five times at most,
and after that goes only by the checks that do not depend on the replica's progress. A definition that fails only when it is made still ends the command with 1, after writes have opened.

**Test.** `OrdinaryOwnerTest.aDrillGoesBothWaysIfTheOwnerCameToTheReplicaLate`, and `ContentsTest.whatCannotBeCopiedIsRefusedBeforeTheSourceStopsUntilItIsAccepted`. The way back was seen to go ahead and fail without the fix. No test has an owner that a plain role cannot act as in a planned promotion.
