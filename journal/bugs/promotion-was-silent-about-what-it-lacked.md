# A promotion said that it had everything, and did not list what it lacked

Fixed. Wrong answer.

**Found by.** Known at format 6. The review of the code at that format found it too.

**How it showed.** Large objects, unlogged rows, extensions' rows, the database's settings, foreign servers and dictionaries were lost
without a word. A trigger's state on one partition changed. From 18, a virtual column lost `NOT NULL`, and a trigger on `UPDATE OF` a stored
generated column no longer fired.

**Cause.** `definitions.sql` listed only a few of the catalogs that no step covers, and skipped the triggers that a partition inherits.

**Fix.** It lists those and the other catalogs of user objects, and the command prints the list before it asks. The report speaks only of
the rows of the replicated tables. A partition's trigger gets its state, a virtual column its `NOT NULL`, and such a trigger also watches
the column's inputs.

**Cost.** A virtual column's `NOT NULL` scans its table.

**Test.** `WhatIsLeftOutTest.rowsAndObjectsThatAreNotReplicatedAreNamedBeforeTheQuestionAndInTheReport`,
`WhatIsLeftOutTest.triggersAndGeneratedColumnsKeepTheirRulesAndCatalogsTheirRevocations`
