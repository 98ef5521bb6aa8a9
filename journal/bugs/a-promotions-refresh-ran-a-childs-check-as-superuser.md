# A promotion's refresh ran the check of another role's child as a superuser

Fixed. Security.

**Found by.** A tester of the fixes to promotion.

**How it showed.** A superuser owns a table and a materialized view on it. An ordinary role owns a child of that table, with a check that calls her function. After a planned promotion she was a superuser, and nothing was listed.
The same worked through a child's second parent, a partition that was attached after the last reading, and a superuser's function that reads her table. A foreign key to that partition's parent was validated too.

**Cause.** The planner evaluates the checks of every table below the one in a query. Whose code a view may run was judged by the source's dependencies at the last reading. They lead from a partition to its parent, but not from a child, nor from a table to a function's body.

**Fix.** The reading says which tables have an ordinary role's code, also their owner's. The promotion follows a view's query through views, functions and policies to the tables, and on to their descendants at the final LSN.
If one has such code, or inherits it, the refresh is left out and listed. A foreign key is judged likewise, by the partitions that it refers to. A statement that passes on to a child runs as the owner of that child's other new parent.

**Cost.** More materialized views of superusers are left for the operator to refresh: also one that says `ONLY`, or calls a function in which such a table's name is any word.

**Test.** `LastRevokeTest.noQueryRunsTheCheckOfAnotherRolesDescendant`
