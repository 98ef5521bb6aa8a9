# The rollback of a job with many savepoints stopped apply for good

Fixed. Stop.

**Found by.** The review of the code at format 6.

**How it showed.** A job with an `EXCEPTION` block for each row was rolled back. With 30,000 rows the channels failed for ever with "at most 65,535 parameters", and with 100,000 the node ran out of memory.

**Cause.** The source reports the rollback of each savepoint, and each became a statement of one script.

**Fix.** `Batch` merges consecutive rollbacks of a stream into the lowest. `BatchScript` sends what it has at 30,000 parameters.

**Cost.** None.

**Test.** `WorkerTest.theRollbacksOfAllSavepointsOfAStreamAreOneStep`
