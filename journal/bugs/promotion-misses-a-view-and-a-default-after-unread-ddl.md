# After a lost source, a promotion lacks a view on a table that was just renamed, and a new partition's defaults

Open. Wrong answer.

**Found by.** A tester of the fixes to promotion.

**How it showed.** The source is lost after DDL, and before the definitions are read again.

- If a table was renamed, the source's view on it is left out, and gives 42P01. The report lists it.
- If a partition was created, it lacks its parent's column defaults. An `INSERT` that names the partition stores NULL, and one that names the parent stores the default.
  The report does not list the default.

**Cause.** Inferred from the symptoms: the view is made from its text in the last reading, which has the table's old name. Defaults are only in the definitions, which lack the new partition.

**What was tried.** Nothing was built; both were found at the end of the round. A new partition may have been given defaults of its own, so the parent's would be a guess.

**How to avoid it.** If the report says that the definitions are out of date, create the views that it lists, and set the defaults of new partitions, before you let clients in. No row is lost.

**Cost.** None.

**Test.** `promotion_leaves_out_a_view_on_a_renamed_table` and `promoted_partition_lacks_its_parents_default` in [it/known-issues](../../it/known-issues), expected to fail.
