# On a head, `UPDATE` or `DELETE` with a replicated table in its `FROM` always fails

Open. Status.

**How it showed.** It fails with 40001 "Try again", or with 42703 for a split table.

**Cause.** PostgreSQL fetches the foreign table's whole row for such a statement.

**What was tried.** Nothing yet. No small fix is known.

**How to avoid it.** Read the table in a `MATERIALIZED` common table expression.

**Test.** `update_from_a_replicated_table_fails_on_a_head` in [it/known-issues](../../it/known-issues), expected to fail.
