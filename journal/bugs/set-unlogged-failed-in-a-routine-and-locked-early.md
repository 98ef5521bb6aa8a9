# `SET UNLOGGED` failed in a definer's routine, and locked its table before its statement

Fixed. Harm to the source.

**Found by.** Known at format 6.

**How it showed.** In a `SECURITY DEFINER` procedure of the table's owner, `SET UNLOGGED` failed with 55000 if the session's user was no member of that owner.
In a query string of several statements, its table was locked from the first `ALTER TABLE` on. `SET EXPRESSION` takes the same way.

**Cause.** The trigger that unpublishes the table beforehand is itself `SECURITY DEFINER`, and so knew only the session's user. And it is given the whole query string, and not the statement.

**Fix.** A fifth event trigger, which runs with the caller's rights, puts the current user into a setting just before. That role counts only for text that no other role can have written:
the statement of the innermost routine, or the body of an SQL function that it owns. And the trigger counts the `ALTER TABLE` commands of a query string, and reads only so many.

**What was rejected.** Taking the owner from the call stack, which is text that any user can forge. Locking with the caller's rights would need functions that everyone may call, and whoever may use their schema can lock what is in it.

**What went wrong.** An independent test found two bugs in the first version. The new trigger called `set_config` with the user's rights, so where that is revoked from `PUBLIC`, every `ALTER TABLE` failed.
And a `RESET ALL` in a `DO` block lost the count, so a later `SET UNLOGGED` failed. It still does if a routine that the string calls has that command.

**Cost.** One more call of a function for each `ALTER TABLE`.

**Limits.** [Some forms still fail or lock early](set-unlogged-fails-or-locks-early.md).

**Test.** `SetUnloggedTest`
