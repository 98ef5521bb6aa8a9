# A head that is restored from a dump could still answer wrongly

Fixed. Wrong answer.

**Found by.** A tester of the fix for [a-head-can-still-lose-an-implicit-cast](a-head-can-still-lose-an-implicit-cast.md).

**How it showed.** Each time a row was missed, with no error.
1. After `pg_dump --schema-only` of a promoted head, the shards compute `age` in their own time zone.
2. `pg_restore -j3` filled a user's materialized view in that way, in one of two runs.

By the same cause, on a head that is not promoted, a function of your own that a domain's check calls can lose its implicit casts. That was seen only on a promoted one, where it is fixed.

**Cause.** A restore labels the functions when it refreshes a view of Tidemark's, which it does only with data, and first only if it has one job. It copies the casts when it makes a domain of Tidemark's, which only a promotion moves to a schema that comes first.

**What was tried.** [A rule whose constant sets the labels](../experiments/attempts/a-restored-promoted-head-can-answer-wrongly.sql), since a dump has rules after indexes and before any refresh. A plain restore was then right.
But `pg_restore -j3` made the rule first, in both of two runs, and so failed to make a unique index across shards with `AT TIME ZONE`. That is worse. No other object of a dump without data is known to run code after all indexes.

**Fix.** No head is promoted any more: [the shards are gathered](../gathering-shards.md). And no gate or apply node opens a head that was restored from a dump (`RestoredHead`); it asks for an empty database.
A restore is told by the order of two functions' OIDs, which the installation and a restore make in opposite orders. A stored OID was the first idea, but a head of format 5 has none, and a restore into a new server can give the same one again.
A clone made with `TEMPLATE` keeps its catalogs, and is still opened.

**Cost.** After a restore or `pg_upgrade` of a head, its users' objects and grants have to be made again.

**Test.** `RestoredDatabaseTest.aRestoredHeadIsNotOpened`
