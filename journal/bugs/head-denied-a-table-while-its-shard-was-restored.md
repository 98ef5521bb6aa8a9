# A head denied a table while its shard was restored from a dump

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A dump was being restored into the copy that a head reads, without `--single-transaction`. For a part of that time, the head's readers got 42P01 and not 40001.

**Cause.** A copy lets a head log in once it has a marker, which is a text search configuration. `pg_dump` puts those before all tables and views, and they cannot depend on one.

**Fix.** `pg_dump` puts functions earlier still, and before each function whatever it depends on. So each of a shard's views, and each relation that its guard reads, has a function that names it.
The marker now comes after them all. The guard refuses from then on, since the fence of a restored dump is null.
A marker does not end a session that is already there: one that outlives a `DROP` of the views by hand, or by `pg_restore --clean`, is [still denied](server-denies-a-name-that-exists.md).

**Cost.** One more function for each view of a shard, and so one more lock where it is dropped. The copies' layout has changed.

**Test.** `RestoredDatabaseTest.aHeadDeniesNoTableWhileItsCopyIsRestored`
