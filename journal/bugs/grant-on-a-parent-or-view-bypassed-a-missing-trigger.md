# A grant on a parent or a view led to a table that lacked its trigger

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A partition's trigger could not be made, so the promotion withheld that partition's grants. A clerk inserted the row that
the trigger forbids through the partitioned table, through a view, and through a rule.

**Cause.** A grant waited only for the protection of its own table and of that one's partitioned ancestors.

**Fix.** It waits for that of all relations that it opens (`GrantReach`): partitions, children, and what a view's query or a rule names,
however indirectly.

**Cost.** More grants are withheld while a trigger, a rule or row security is missing.

**Test.** `NamesakesTest.noGrantOnAParentOrAViewLeadsToATableWithoutItsTrigger`
