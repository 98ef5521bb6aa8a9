# Without a superuser a REVOKE on a placeholder is lost, and a view that is made on one never works

Open. Security.

**Found by.** A tester of the fix for [a lost REVOKE on a head](revoke-with-an-old-snapshot-is-lost-on-a-head.md).

**How it showed.** A placeholder has a table's name from a rename until that is published, which is some 50 ms unless Tidemark stops then, and while the replica cannot create the table in any form.
- On a single server where Tidemark's role is no superuser, `GRANT` and `REVOKE` on it succeed and are lost. After a rename the role goes on reading the table.
- There, and wherever `resync --all` comes in between, a table that could not be created opens again without its grants.
- A user's view that is made on a placeholder raises 42P01 for good.

**Cause.** A placeholder is a view of its own, which is dropped, and which does not say what table it stands for.

**What was tried.** [An event trigger](revoke-during-a-rename-was-lost-on-a-single-server.md) refuses those statements, but only a superuser can make one. [The earlier grants are given back](absent-table-lost-its-grants.md) only
where it has been in force, since a lost `REVOKE` would otherwise be undone. Weighed and not built: to give the placeholder a copy of the table's privileges, and pass on what has changed when it is dropped.
That drop is part of publishing, which nothing may hold up or fail, and a `REVOKE` can do both. By then the table's view may have been made anew, with other columns, and only the workers know which view that is.

**Cost.** None, since nothing has changed.

**How to avoid it.** Run `SELECT FROM t LIMIT 1` in the same transaction, before the statement: that fails on a placeholder.

**Test.** `revoke_is_lost_on_a_plain_roles_replica`, `view_on_a_placeholder_never_works` in [it/known-issues](../../it/known-issues), expected to fail.
