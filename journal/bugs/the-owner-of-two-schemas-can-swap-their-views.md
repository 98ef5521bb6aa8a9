# The owner of two schemas on the replica can swap their views

Open. Security.

**How it showed.** An ordinary role owned the replicated schemas `a` and `b` on the replica, and could read `a.t` but not `b.t`. It swapped the
schemas' names. At the next `ALTER TABLE b.t`, the view that it may read was given the other table's rows. By reading, a schema's owner can also
swap a view between two statements of Tidemark's, as between `verify`'s look at the view's owner and its read.

**Cause.** Views are found by name. Only their owner is checked, and both views are Tidemark's.

**What was tried.** A view or type of the role's own is now refused. Refusing every schema that an ordinary role owns would close all tables
wherever such a role owns the replica's database; that was not built.

**How to avoid it.** Let Tidemark's role or a superuser own the replica's database and its replicated schemas, and give no other role `CREATE`
on the database.

**Test.** `schemas_swapped_on_the_replica` in `it/known-issues/replica_users.py`
