# A role with `CREATEROLE` could have `verify` run its code as a superuser

Fixed. Security.

**How it showed.** On a head, the owner of a schema created a role `tidemark_views`, and as that role put its own view in a table's place.
`verify` ran the view's function as `postgres`. Since PostgreSQL 16, `CREATEROLE` is not meant to give that much.

**Cause.** Whatever a role of that name owned counted as Tidemark's. But Tidemark creates it only on a copy, and only as a superuser.

**Fix.** The role counts only if it has `pg_read_all_data`, as Tidemark's has, and `CREATEROLE` alone cannot grant that.
A superuser's installation refuses a role of that name that lacks it.

**Cost.** None. A role with `CREATEROLE` that may also hand out `pg_read_all_data` has to be trusted, as the documents now say.

**Test.** `ReplicaUsersViewsTest.norDoesARoleBecomeTrustedByItsName`
