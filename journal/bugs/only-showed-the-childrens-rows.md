# `FROM ONLY` showed the children's rows

Fixed. Wrong answer.

**Found by.** Known at format 6.

**How it showed.** `SELECT count(*) FROM ONLY parent` on the replica counted the rows of its children too.

**Cause.** Each table is a view, and PostgreSQL ignores `ONLY` on a view.

**Fix.** The view of a parent with children raises 0A000 while it is planned, if it finds `ONLY` before its name: in the client's statement, in one of
PL/pgSQL, in a prepared one, in the body of an SQL function that any of these names,
or in the rule of a view that the session has locked (`only.sql`). [What was
left](only-was-missed-after-a-quote.md).

**Cost.** Such a query is refused, and so is any other on that parent that is sent in the same string. Planning a query of a parent runs one more
function.

**Test.** `OnlyTest`
