# `SET UNLOGGED` and `SET EXPRESSION` can fail, or lock their table early

Open. Harm to the source.

**Found by.** Known at format 6. The fuzzer met it in an old snapshot.

**How it showed.** They fail with Unicode escapes, after a routine that runs `RESET ALL` between two `ALTER TABLE` of one query string, or on a child that an old snapshot lacks. Among several statements in an SQL function, in one `EXECUTE`,
or in a query string with a `ROLLBACK`, the table is locked from the first `ALTER TABLE` on.

Under `REPEATABLE READ` or `SERIALIZABLE`, they also fail with 55000 if the table was published after the snapshot, and another transaction has locked its publication.
The fuzzer (seed 6200002) got that error in a `SERIALIZABLE` transaction, in an SQL function that had waited for the table's lock. This is the likely cause, and not a proven one:
the replay passed, and so does the function after such a wait alone.

**Cause.** The trigger that unpublishes the table beforehand has only the text. An old snapshot does not show which publication has the table,
so `unpublish.sql` tries each, and skips one that is locked sooner than wait for an unrelated transaction.

**What was tried.** [Definers' routines and plain query strings are fixed](set-unlogged-failed-in-a-routine-and-locked-early.md). Nothing was built for the rest.
`pg_get_object_address` could tell which publication has the table, but the command would then have to wait for an unrelated transaction: an old snapshot cannot delete the row.

**How to avoid it.** Send such a statement by itself, under `READ COMMITTED`.

**Test.** `set_unlogged_fails_in_an_old_snapshot` in
[it/known-issues](../../it/known-issues), expected to fail.
