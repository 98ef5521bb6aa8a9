# A table that is made while it is being excluded reaches the replica for a moment

Open. Security.

**Found by.** A developer, while fixing [a new selection that took effect table by table](a-new-selection-took-effect-table-by-table.md).

**How it showed.** A transaction creates a table, `exclude` is changed to cover it, and the transaction commits. The replica has the table and its rows, also through its parent, until the next comparison
of the catalogs, within a second or so. The rows are the source's. A table that joins in this way is not affected: capture's look at the catalogs closes it, and its parent, before that commit.

**Cause.** The trigger judges the table by the selection that is in force at its `CREATE`, and the transaction that changes the selection cannot see the table.

**What was tried.** No fix. The change of the selection could wait for the transactions that have run DDL, but would then not take effect for as long as one of them is open.

**How to avoid it.** Exclude a table before you create it.

**Test.** `table_made_during_a_change_of_selection_leaves_late` in [it/known-issues](../../it/known-issues), expected to fail.
