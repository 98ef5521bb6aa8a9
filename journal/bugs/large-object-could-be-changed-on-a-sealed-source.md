# A large object could be changed on the old source during a switchover

Fixed. Lost data.

**Found by.** The developer of the switchover, by reading its code.

**How it showed.** A session overrode the read-only default of the sealed source, and wrote to a large object. The commit was acknowledged. The new primary had its copy already, and the conversion unlinked the changed one.

**Cause.** The seal bound tables and sequences. A large object can have no trigger, and privileges do not bind a superuser.

**Fix.** Before sessions are admitted, the seal moves the rows of `pg_largeobject_metadata` and `pg_largeobject` into tables of its own. `restore_large_objects()` puts them back if the new primary is lost.
Unlinking them at once would have left no copy for that case. Moving only the metadata would be faster, but anyone who created an object with the same number could then read the pages.

**Cost.** The old source writes its large objects once more while writes are stopped, and needs room for that. The time was not measured. Nobody can read them there from the seal on.

**Test.** `SwitchoverTest.notEvenASuperuserChangesALargeObjectOfASealedSourceAndUnsealingBringsItBack`
