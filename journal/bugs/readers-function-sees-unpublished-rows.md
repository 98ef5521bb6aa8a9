# A reader's function with a low cost was called for unpublished rows

Fixed. Security.

**Found by.** Known at format 6.

**How it showed.** A temporary function with a low `COST` in a `WHERE` was called for unpublished and replaced rows of a table that the reader may
read.

**Cause.** PostgreSQL tests the cheapest condition first, and the views are not security barriers, which made a join 200 times slower.

**Fix.** The views compare LSNs with `at_most()`, which has the lowest cost that a function can have. At equal cost a view's condition comes first.
For a superuser it is PostgreSQL's own comparison under another name. This does not stop [a reader who sets out to get round it](a-reader-can-have-its-condition-tested-first.md).

**Cost.** Where Tidemark's role is no superuser, the function is in PL/pgSQL, and a scan of a single server is slower: with such conditions, counting
a million rows took 0.87 s instead of 0.14 s (two runs, on a busy machine). It is worth that: with the built-in comparison, a function of
`COST 0.001` in a plain `WHERE` was called for the hidden row, and with the one in PL/pgSQL it was not (PostgreSQL 15).

**Test.** `HiddenRowsTest`
