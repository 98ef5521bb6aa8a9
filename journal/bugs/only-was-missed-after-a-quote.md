# `FROM ONLY` showed the children's rows after a quote, in a policy, and in some functions

Fixed. Wrong answer.

**Found by.** A tester of clients, and a tester of the fix for [`ONLY` behind a view](only-behind-a-view-showed-the-childrens-rows.md).

**How it showed.** `SELECT count(*) AS "today's" FROM ONLY parent WHERE note = 'a'` counted the children's rows. So did statements with `E'it\'s'` or `$$it's$$`, a quoted name at the end of a line of PL/pgSQL,
`EXECUTE "Q"`, a row security policy, a function whose name is not in ASCII, and an SQL function off the search path that an operator, a default or `RETURN` called.

**Cause.** [The check](only-showed-the-childrens-rows.md) erred towards answering. It removed whatever looked like a string or a comment before it searched, and read a running function only if it could tell
that it was the right one of that name.

**Fix.** It errs towards refusing (`only.sql`). Strings and comments are left out only of a text without escapes, dollar quotes or a second `/*`; any other is searched whole, and so are the statements of
running functions. Every SQL function that has the name of a running one is read, however that was called. Policies count like views.

**Cost.** In such a text, `FROM ONLY parent` is refused also within a string or a comment, if the statement reads that parent. So is a running SQL function that reads the parent, if a function of the same name
in another schema has `ONLY`. A role could bring that about before too, by giving its function a setting. The layout changed.

**Test.** `OnlyTest`
