# A reader's view can hold up a schema change, and so the replica

Open. Stop.

**How it showed.** Any role of the replica can make a temporary view with a constant of `regproc` that is the OID of a table's apply function.
At that table's next schema change Tidemark cannot drop the function, and all tables stand still until the view is gone. By reading, a view on
one of a head's `tidemark_portions` does the same to the head.

**Cause.** Such a constant needs no right on the object or its schema, and PostgreSQL records it as a dependency. Tidemark drops no user's view,
and closing the table has to drop the function too.

**What was tried.** Views that only look like Tidemark's placeholders are now ignored. Functions, row types and portions could be set aside as
readers' views are, and dropped once nothing depends on them; that was not built.

**How to avoid it.** Give readers neither `TEMP` on the database nor `CREATE` on a schema. Otherwise drop the view, or end its session.

**Test.** `temporary_view_on_tidemarks_function` in `it/known-issues/replica_users.py`
