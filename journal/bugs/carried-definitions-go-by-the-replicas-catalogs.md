# A function that a policy calls went by the replica's catalogs

Fixed. Security.

**Found by.** An independent check of the limits that the project's notes admit.

**How it showed.** A policy hides rows while its function finds an unlogged table by `to_regclass()`. The replica has no such table, and shows them.

**Cause.** Catalogs describe the server that they are on.

**Fix.** [A policy that does so itself](a-policy-went-by-the-replicas-catalogs.md) was already not carried. Now neither is one that reaches such a view or routine through any chain of others (`catalog-readers.sql`). It is judged again when one of those changes.

**What is not covered.** The test goes by the text, so it misses [a catalog's name that dynamic SQL puts together](a-policy-can-reach-the-catalogs-unnoticed.md). `pg_roles` still describes the replica, as [the manual](../../docs/reading/reports.md) says of catalogs. [Altered dictionaries](text-search-goes-by-the-replicas-dictionaries.md) remain.

**Cost.** The table denies the roles that have to obey policies. In a body that is a string, a name without a schema counts for its namesakes in all schemas.

**Test.** `ReplacedObjectsTest.norIsAPolicyWhoseFunctionsComeToLookAtTheCatalogs`.
