# The stub of a missing table says that a column does not exist

Open. Status.

**Found by.** [The promise check](../promise-checks.md#a-stub-under-a-later-tables-name).

**How it showed.** The source created `scratch18.t4` during the initial sync. Until a site had published that commit, its head answered a read of the table
with 42703, "column "v" does not exist", where 42P01 or 40001 is due. An unlogged table gives the same for good, in place of 0A000, "is not carried to the replica".
Either needs a relation of the same name in another schema. No read gave rows, and no table that existed at the consistent LSN was denied.

**Cause.** A missing relation that has a namesake [gets a stub](../same-meaning.md), which is a view without columns. The parser rejects a column's name before the planner can raise the stub's own error.
And a site starts with definitions that are newer than the sync's snapshot, so a table that was created in between counts as missing.

**What was tried.** Nothing was built. The stub needs the source's columns, with stand-in types, as a placeholder has them. That of a table which is still to come should raise 40001.
A follower [gets the definitions without the columns](excluded-columns-filled-the-heap.md), to spare the heap, and a schema for each tenant gives every excluded table a namesake. So it would have to fetch them for each stub, on a head from a copy. Those of views are not printed at all.

**How to avoid it.** `TABLE` with that name gives the stub's own error. After a sync, wait until the site has caught up.

**Test.** `stub_says_that_a_column_is_missing` in [it/known-issues](../../it/known-issues), expected to fail.
