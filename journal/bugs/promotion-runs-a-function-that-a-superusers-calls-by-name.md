# A promotion ran an ordinary role's function that a superuser's called by name

Fixed. Security.

**Found by.** Known at format 6.

**How it showed.** A superuser's index called a superuser's function, whose body named an ordinary role's. The promotion ran that one as a superuser.

**Cause.** PostgreSQL builds an index as the table's owner, and records no dependency for a body in a string.

**Fix.** The reading of the definitions takes each name in a trusted function's body for a dependency: a function, view or domain with its schema, or in a schema of the function's own `search_path`.
The table is then lent to that role for its steps, as for any recorded dependency. [A name that is computed](promotion-runs-a-function-whose-name-is-computed.md) is not found.

**Cost.** A reading scans the bodies of trusted functions, if ordinary roles have any code.

**Test.** `UsersCodeTest.aFunctionThatASuperusersCallsByNameRunsAsItsOwner`
