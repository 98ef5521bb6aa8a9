# With a plain role, the first start is refused if a table was created after `tidemark grants`

Open. Stop.

**How it showed.** In the timetable `operations` of `it/promise-check`, the source creates a table every few seconds. `check` passed, and each start then
ended with "The role may not read ...". The error names the remedy, but on such a source that is a race.

**Cause.** `check-role.sql` asks for `SELECT` on every table, although [a sync now obtains it](rebuild-with-a-plain-role-failed-on-a-newer-table.md) by `grant_reading`.

**What was tried.** Nothing yet. The plan: accept a table that `grant_reading` would open.

**How to avoid it.** Create no table between `tidemark grants` and the first start.

**Test.** `first_start_with_a_plain_role_and_a_newer_table` in [it/known-issues](../../it/known-issues), expected to fail.
