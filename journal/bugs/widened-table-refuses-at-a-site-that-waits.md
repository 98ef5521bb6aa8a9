# A table whose column was widened refuses readers for as long as its site waits

Open. Stall.

**How it showed.** In a random timetable of `it/promise-check`, a site with `on-closed-table = "wait"` stood at its last whole LSN. Tables in which a `varchar` had been
widened since then raised 40001 for minutes, and the status did not name them. [monitoring.md](../../docs/monitoring.md#a-site-that-waits) lists other such tables.

**Cause.** A site that waits applies later schema changes without publishing them. The old view cannot be kept over a column whose type changes.

**What was tried.** Nothing yet.

**How to avoid it.** Change no column's type or collation while a table is closed.

**Test.** `widened_table_refuses_at_a_site_that_waits` in [it/known-issues](../../it/known-issues), expected to fail.
