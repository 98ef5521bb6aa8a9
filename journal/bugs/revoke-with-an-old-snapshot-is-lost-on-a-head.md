# A REVOKE with an old snapshot is lost on a head that has passed a reader

Open. Security.

**How it showed.** An administrator had begun a `REPEATABLE READ` transaction. The head then closed a table for a reader that cannot be terminated.
A `REVOKE` on that table committed, and the role could read it again once it opened. By reading, the same can happen in any transaction
on the short-lived placeholder of an ordinary change.

**Cause.** The statement goes to the placeholder. [The trigger that refuses that](revoke-on-a-head-that-passed-a-reader-was-lost.md) looks for placeholders in the
transaction's snapshot, which has none.

**What was tried.** Nothing was built. While it is installed, the trigger could refuse every `GRANT` and `REVOKE` above `READ COMMITTED`.

**How to avoid it.** Revoke at `READ COMMITTED`, and check with `has_table_privilege` once the table answers.

**Test.** `revoke_with_an_old_snapshot_is_lost` in `it/known-issues/placeholders.py`.
