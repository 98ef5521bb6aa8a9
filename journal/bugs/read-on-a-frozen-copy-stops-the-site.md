# A read that hung on a frozen copy stopped the site at the next DDL

Fixed. Stop.

**Found by.** The review of the code and a reading of the documents at format 6.

**How it showed.** The reader keeps its locks on the head, so the next change of that table holds up every table, though the other copy is
healthy.

**Cause.** `postgres_fdw` cannot be interrupted while it cancels a remote statement, so eviction fails.

**Fix.** If ten tries in a row have terminated their blockers in vain, the head keeps its schema and publishes with the changed tables mismatched, so they raise
40001 and the others go on (`HeadSession.lagBehind`). A new column must not be denied meanwhile, so placeholders take those tables' names. The views make room by an
update of `pg_class`, which needs no lock on them. The status lists the tables as closed, and the head tries again until it gets its locks.

**Cost.** The read itself still hangs until the copy wakes or its machine is stopped. Every table that changes in that time is closed, and each retry holds the LSN for 0.4 s.
A site that waits for closed tables waits here too. The head's layout has changed.

**Test.** `OneMachineTest.aReaderThatCannotBeTerminatedClosesOnlyTheTablesThatChange`
