# While a cut-off was kept, a new function that returns a row failed

Fixed. Stop.

**Found by.** An independent test of the guards of cut-offs.

**How it showed.** After a cut-off, the source created an SQL function with the body `SELECT ROW(i, 'x')`. Each call at the present gave 42846. A `STRICT` one with `SELECT 'x' -- see note (1)` gave 42804.

**Cause.** [The guard goes around the expression](a-guard-gave-a-function-its-own-snapshot.md), and PostgreSQL gives only a bare row constructor the function's type. The comment was taken for a call, so a literal without a type became a polymorphic argument.

**Fix.** A row constructor is cast to the function's type, and comments are left out of the search for calls (`inlined-guards.sql`).
A cast cuts a `varchar(n)` short where the source raises an error, and needs the use of the type's schema. Where that could matter, the guard was a statement of its own again, which [brought the older bug back](a-guarded-row-constructor-can-get-its-own-snapshot.md).

**Test.** `TodaysDefinitionsTest.atACutoff`
