# A promoted head that is restored from a dump can still answer wrongly

Open. Wrong answer.

**Found by.** A tester of the fix for [a-head-can-still-lose-an-implicit-cast](a-head-can-still-lose-an-implicit-cast.md).

**How it showed.** Each time a row was missed, with no error.
1. After `pg_dump --schema-only`, the shards compute `age` in their own time zone.
2. A full restore fills the users' materialized views in that way.
3. A function that a domain's check calls loses its implicit casts.

**Cause.** A restore labels the functions when it refreshes a view of Tidemark's, and copies the casts when it makes a domain of Tidemark's. It does the first only with data, and both in the order of the schemas' names.

**What was tried.** [A rule whose constant sets the labels](../experiments/attempts/a-restored-promoted-head-can-answer-wrongly.sql), since a dump has rules after indexes and before any refresh. A plain restore was then right.
But `pg_restore -j3` made the rule first, in both of two runs, and so failed to make a unique index across shards with `AT TIME ZONE`. That is worse. No other object of a dump without data is known to run code after all indexes.

**How to avoid it.** Back a promoted head up by its files. After a restore, run `SELECT tidemark.label_functions()`, refresh your materialized views, and make such functions again.

**Cost.** None: nothing was changed.

**Test.** The cases of `promoted_head.py` that restore, in [it/known-issues](../../it/known-issues), expected to fail.
