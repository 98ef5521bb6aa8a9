# A head still lost an implicit cast after a restore, or of a `cidr` column

Fixed. Wrong answer.

**Found by.** A developer, while fixing [a-head-lost-the-implicit-casts-of-a-condition](a-head-lost-the-implicit-casts-of-a-condition.md).

**How it showed.** A user's view on a head casts a column to a domain that rounds. The head was restored from a dump, and the view then found no rows.
A dump of a *promoted* head, once restored, lost implicit casts in every query, and the shards computed `age` in their own time zone.
And an SQL function that takes `inet`, and is inlined, got the `cidr` variant of `set_masklen` or `abbrev` on the shard.

**Cause.** A dump holds nothing of `pg_catalog`, where a head has its copies of the casts. A view keeps the casts that it was made with, and a restore made it before Tidemark had replaced them.
To a promoted head, Tidemark never connects again. The cast from `cidr` to `inet` has no function, and is not printed.

**Fix.** The restore itself makes the copies, before the views and functions: one of Tidemark's domains has a default, and to read that runs a check which makes them (`unsent-coercions.sql`).
On a promoted head, the refresh of a materialized view at the end of the restore labels the functions that must not be sent (`labels-in-dumps.sql`). The two functions of `inet` are now among those.
A promotion moves that view and that domain to a schema `!tidemark_…`, so that they precede the users' materialized views, and the functions that their domains call.
[Some ways around this are open](a-restored-promoted-head-can-answer-wrongly.md).

**Cost.** A restore of a head's dump changes `pg_catalog` in its database, and takes a superuser, as its foreign servers did before. No index on a head can use those two functions.

**Test.** `RestoredDatabaseTest.aRestoredHeadIsNotOpened` ([such a head is now refused](a-restored-promoted-head-can-answer-wrongly.md)), `ForeignScansTest.aCidrColumnThatIsPassedAsInetGetsTheFunctionsOfInet`
