# `SET UNLOGGED` and `SET EXPRESSION` can fail, or lock their table early

Open. Harm to the source.

**Found by.** Known before this round. The fuzzer met it in an old snapshot.

**How it showed.** They fail in a `SECURITY DEFINER` routine, with Unicode escapes, or on a child that an old snapshot lacks. In a string of
several statements, the table is locked from the first `ALTER TABLE` on.

Under `REPEATABLE READ` or `SERIALIZABLE`, they also fail with 55000 if the table was published after the snapshot, and another transaction has locked its publication.
The fuzzer (seed 6200002) got that error in a `SERIALIZABLE` transaction, in an SQL function that had waited for the table's lock. This is the likely cause, and not a proven one:
the replay passed, and so does the function after such a wait alone.

**Cause.** The trigger that unpublishes the table beforehand has only the text and the session's user. An old snapshot does not show which publication has the table,
so `unpublish.sql` tries each, and skips one that is locked sooner than wait for an unrelated transaction.

**What was tried.** Nothing yet. The plan: take the lock with the caller's rights, and read only the present command.

**How to avoid it.** Send such a statement by itself, as the table's owner, under `READ COMMITTED`.

**Test.** `set_unlogged_fails_in_a_security_definer_procedure`, `set_unlogged_fails_in_an_old_snapshot`, `table_locked_before_its_statement` in
[it/known-issues](../../it/known-issues), expected to fail.
