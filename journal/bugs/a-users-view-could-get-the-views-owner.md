# After a restore, a user's view could be given to the role that reads everything

Fixed. Security.

**Found by.** A developer, while fixing [role-that-was-a-superuser-has-lost-its-views](role-that-was-a-superuser-has-lost-its-views.md).

**How it showed.** A restore had left Tidemark's views with a superuser. The owner of two schemas swapped them while Tidemark was giving those views back to `tidemark_views`.
Its own view of the same name then got that owner, and so could read every table.

**Cause.** [The repair](restored-replica-took-row-locks.md) listed its statements first, and each named its view by the name that it had then.

**Fix.** Each statement fails unless the view has kept its name throughout (`on_view` in `forbid-row-locks.sql`). The gate then connects again, and lists anew.

**Cost.** Two more look-ups for each view that is repaired.

**Test.** `RowLocksTest.aUsersViewDoesNotGetThatOwner`
