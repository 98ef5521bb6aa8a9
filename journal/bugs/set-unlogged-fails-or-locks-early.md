# `SET UNLOGGED` and `SET EXPRESSION` can fail, or lock their table early

Open. Harm to the source.

**Found by.** Known before this round.

**How it showed.** They fail in a `SECURITY DEFINER` routine, with Unicode escapes, or on a child that an old snapshot lacks. In a string of
several statements, the table is locked from the first `ALTER TABLE` on.

**Cause.** The trigger that unpublishes the table beforehand has only the text and the session's user.

**What was tried.** Nothing yet. The plan: take the lock with the caller's rights, and read only the present command.

**How to avoid it.** Send such a statement by itself, as the table's owner.

**Test.** `set_unlogged_fails_in_a_security_definer_procedure`, `table_locked_before_its_statement` in
[it/known-issues](../../it/known-issues), expected to fail.
