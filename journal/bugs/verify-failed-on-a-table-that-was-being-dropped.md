# `verify` ended with a stack trace if a table was dropped while it counted its pages

Fixed. Stop.

**Found by.** The scenario `grow`, variant `reshard`, whose load rolls partitions.

**How it showed.** `NumberFormatException: Cannot parse null string`, and no verdict.

**Cause.** `pg_relation_size` resolves the name, waits for the lock, and returns null if the table has gone meanwhile. `verify` takes only an SQL error for a change of the table.

**Fix.** `PageRanges.countOf` raises 42P01 then.

**Test.** `DroppedWhileMeasuredTest`
