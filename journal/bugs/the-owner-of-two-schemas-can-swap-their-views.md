# The owner of two schemas on the replica could swap their views

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** An ordinary role owned the replicated schemas `a` and `b` on the replica, and could read `a.t` but not `b.t`. It swapped the
schemas' names. At the next `ALTER TABLE b.t`, the view that it may read was given the other table's rows.

**Cause.** Views are found by name. Only their owner was checked, and both views are Tidemark's.

**Fix.** Each server records the name under which a schema got its first view, and makes no view in another role's schema that now has a different
one: the table is closed, and the status says why. No lock prevents a rename, so the schemas' catalog rows are compared before and after the views
change, in the same transaction (`names.sql`).

**Cost.** A `GRANT` on such a schema at the very moment of a schema change can close the table until it is resynced. The layout changed.

**Test.** `ReplicaUsersViewsTest.norDoSwappedSchemasGiveAViewAnotherTablesRows`
