# A table whose column was widened refused readers for as long as its site waited

Fixed. Stall.

**Found by.** The promise check.

**How it showed.** A site with `on-closed-table = "wait"` stood at its last whole LSN. Tables in which a `varchar` had been widened since then raised
40001 for minutes.

**Cause.** A site that waits applies later schema changes without publishing them, and PostgreSQL changes no type of a column that a view uses.

**Fix.** `retype()` takes the views off the column, changes it, and makes them again with a cast to the old type, all in one transaction.

**Cost.** Until the site goes on, a condition on that column may not use an index.

**Test.** `ClosedTablesTest.oneSiteGoesOnAndNamesTheTableWhileOthersWait`
