# A role with `CREATEROLE` could have `verify` run its code as a superuser

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** On a head, the owner of a schema created a role `tidemark_views`, and as that role put its own view in a table's place.
`verify` ran the view's function as `postgres`. Since PostgreSQL 16, `CREATEROLE` is not meant to give that much.

**Cause.** Whatever a role of that name owned counted as Tidemark's. But Tidemark creates it only on a copy, and only as a superuser.

**Fix.** The role counts only if it has the setting `tidemark.owns_views`, which only a superuser can give. Asking for `pg_read_all_data` was not enough:
a role may be allowed to hand that out, or rename one that has it. A superuser's installation refuses a role of that name that lacks the setting.

**Cost.** A role `tidemark_views` that is made by hand, as for a restore into another server, needs that setting.

**Test.** `ReplicaUsersViewsTest.norDoesARoleBecomeTrustedByItsName`, `norDoesItGetTheViews`
