# Planning a query ran an ordinary role's function as a superuser in a promotion

Fixed. Security.

**Found by.** A review of the code, as a remainder of [an earlier fix](promotion-runs-a-function-whose-name-is-computed.md).

**How it showed.** A superuser's materialized view reads a table whose child has a check. That calls a superuser's function, which puts the name of an ordinary role's together and executes it. The refresh ran it as a superuser.

**Cause.** The planner evaluates a child's checks to see whether it can skip the child. It does the same with the expressions of extended statistics.

**Fix.** The steps run with `constraint_exclusion = off`. A superuser's statistics that can run a query in a string are left to the operator, as such an index is.

**Wrong guess.** That each such table had to be lent to another role, which would have left out the foreign keys to it.

**Cost.** A refresh reads children that their checks would have excluded. Partitions are pruned as before.

**Test.** `UsersCodeTest.aRefreshEvaluatesNoCheckOfTheTablesThatItReads`, and `aSuperusersQueryInAStringIsLeftToTheOperator` for statistics. The first needs a planned promotion: after a loss the check stays `NOT VALID`, and the planner ignores it.
