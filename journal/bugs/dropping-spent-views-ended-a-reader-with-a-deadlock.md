# Dropping spent views ended a reader with 40P01

Fixed. Status.

**Found by.** The scenario `grow`, variant `replan-kills`: one of 10,471 reads.

**How it showed.** A reader held a parent's former view, and waited for a view that a schema change on the head had locked. It got "deadlock detected".

**Cause.** In the same transaction, `drop_spent()` tried to drop the former view. Its lock timeout is 1 ms, but for that time it stands in the lock's queue, and the reader's one check for a deadlock can fall into it.

**Fix.** `drop_spent()` does not ask for a relation that `pg_locks` shows another session to have. Moving the head's call behind the commit would not have been enough: `tidemark_data.follow()` calls it in the same transaction, on single servers too.

**Cost.** One reading of `pg_locks` for each 100 ms in which views are dropped.

**Test.** `HeadLockOrderTest`, in which a session of the test holds the view and calls the function
