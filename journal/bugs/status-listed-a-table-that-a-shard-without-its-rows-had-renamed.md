# The status listed a table that only a shard without its rows had renamed

Fixed. Status.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The shard with all of a table's rows was stalled, and another had passed the table's rename. Readers got the table, and it was listed as `changed_ahead`.

**Cause.** Every shard has a view of every table, and the status counted the changes on all of them.

**Fix.** A shard's change counts only if the head has a foreign table that reads the relation there.

**Cost.** None.

**Test.** `ObservedHealthTest.ofTheTablesThatOneShardHasChangedThoseThatRefuseAreNamed`
