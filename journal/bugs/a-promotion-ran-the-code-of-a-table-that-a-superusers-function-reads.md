# A promotion ran the code of an ordinary role's table that a superuser's function reads

Fixed. Security.

**Found by.** A tester of [the fix to the refresh](a-promotions-refresh-ran-a-childs-check-as-superuser.md).

**How it showed.** A superuser's check or index called a superuser's function, which looks a value up in an ordinary role's table, or in its parent. That table had an index or a check with her function, and a promotion after a lost source
ran it as a superuser. So did the refresh of a view whose function reads her materialized view.

**Cause.** The planner evaluates a table's index predicates and a child's checks. Of [the names in a body](promotion-runs-a-function-that-a-superusers-calls-by-name.md), only functions, views and domains were taken for dependencies.

**Fix.** So are tables, with their descendants, and materialized views. [Some ways remain](promotion-runs-a-function-whose-name-is-computed.md).

**Cost.** More steps on a superuser's tables run as an ordinary role. One whose function reads what that role may not is listed, and so is the validation of a foreign key to such a table.

**Test.** `LastRevokeTest.noFunctionRunsTheCodeOfAnotherRolesTableThatItReads`
