# A restore with `--disable-triggers` into a filled replica doubled rows

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A superuser restored a dump of the data alone into a replica that had its rows. A table without a key showed each row twice. And a
promotion of a restored copy that no gate had seen made an empty table of one that the restore had failed to load.

**Cause.** It was [a trigger that refused a restore](restore-into-a-filled-database-doubles-rows.md), and that option turns it off. Only a gate looked for empty tables.

**Fix.** A check constraint takes the trigger's place. Its first term is a function that is declared immutable, so for all but a restore it is decided once for each statement. The constraint is
`NOT VALID`, so the planner leaves it alone, and a restore adds it after the rows. A promotion closes the empty tables as a gate does.

**Cost.** A few microseconds for each statement that writes, about what the trigger took for each that inserts. Such a promotion also leaves out
the tables that really were empty, [unless the operator keeps them](declined-promotion-closed-a-restored-copys-empty-tables.md). The layout changed.

**Test.** `RestoredDatabaseTest.aRestoreAddsNoRowsToADatabaseThatIsFilled` and `aPromotionLeavesSuchATableOut`
