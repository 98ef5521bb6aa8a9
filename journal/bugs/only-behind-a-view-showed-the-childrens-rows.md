# `ONLY` in a function behind a view showed the children's rows

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** `FROM ONLY parent` had the children's rows in a `LANGUAGE sql` function that a view or an operator called, and in a user's view or function that a change
of columns had left on a former view.

**Cause.** [The check](only-showed-the-childrens-rows.md) found functions only by their names in a statement, and knew only the parent's present view.

**Fix.** It also reads the functions that the views locked by the session depend on, and those on the reader's search path that are running. A former view counts as the parent.
[What was left](only-was-missed-after-a-quote.md).

**Cost.** Planning a query of a parent reads the database's own rows of `pg_proc`, and `pg_locks` too if an SQL function has the word. The layout changed.

**Test.** `OnlyTest`
