# A locked partition did not join the selection with its parent

Fixed. Wrong answer.

**Found by.** Known at format 6.

**How it showed.** A parent was renamed into `include` while another transaction had locked its partition. Until the next
comparison the partition gave 42P01, and not 40001. One that should have left was still replicated.

**Cause.** Describing a table can wait for its lock, so the trigger left out what others had locked.

**Fix.** For those it sends an outline: kind, name and columns, which needs no lock. An unknown table is added as closed, and one
that has left is removed. A table that another transaction is still creating cannot be seen at all; that is [still
open](a-table-made-while-its-schema-joins-the-selection-is-unknown.md).

**Cost.** None. The message has one more flag.

**Test.** `TriggerReportsTest.aPartitionThatAnotherHasLockedJoinsAndLeavesTheSelectionWithItsParent`.
