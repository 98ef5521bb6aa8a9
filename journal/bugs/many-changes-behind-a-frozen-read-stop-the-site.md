# A site stops if hundreds of tables change behind a reader that cannot be terminated

Open. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A read hangs on a frozen copy, and holds up a schema change on the head. The head closes the tables that have changed and goes on,
but only up to 213 of them with PostgreSQL's defaults. Then the site stands still until that reader has ended, and the log says why.
On a head with PostgreSQL 17 or later, [such a read ends after 30 s](read-hangs-on-a-frozen-copy.md). A prepared transaction does not.

**Cause.** The placeholders that keep those tables' names are made in the transaction that publishes, and must fit into the lock table.

**What was tried.** Going on without them [denied tables that exist](head-that-passed-a-reader-denied-tables.md). Making them in steps is not built: each step of a later change drops all placeholders and makes them again in one transaction (`HeadMigrator.make`), so that would have to go by tables too.

**How to avoid it.** Stop the frozen copy's machine, or raise `max_locks_per_transaction` on the head.

**Test.** `many_changes_behind_a_frozen_read_stop_the_site` in [it/known-issues](../../it/known-issues), expected to fail.
