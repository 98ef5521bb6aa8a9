# A user's view was given a table's rows, and kept its grants

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The owner of a schema on the replica dropped a table's view, made one of that name, and granted it to everyone. After the
next `ALTER TABLE` on the source, everyone could read the table. On a head, the user's view opened the table's portions at once. A role that may
only create in the schema could try the same between Tidemark's look at a new table's name and its `CREATE OR REPLACE VIEW`.

**Cause.** Views were replaced, their grants were copied, and `tidemark.permitted()` asked for a privilege, all by name alone.

**Fix.** All three ask who owns the view. After `CREATE OR REPLACE VIEW` that is asked under the view's lock.

**Cost.** One look at `pg_class` for each view that is made, and two for each portion that `fan_out()` reads. A reader's view that has been
handed to an ordinary role closes its table at the next schema change, and loses its grants. The installed SQL changed.

**Test.** `ReplicaUsersViewsTest.soItsGrantsOpenNoTable` and `norTheTablesPortionsOnAHead`
