# One update of thousands of partitions overflowed the replica's lock table

Fixed. Stop.

**Found by.** The review of the code at format 6.

**How it showed.** An `UPDATE` of 2,200 partitions with five indexes each failed with "out of shared memory", again and again.

Its case could pass by luck. PostgreSQL keeps the locks on a table's indexes only in the transaction that plans a statement. A failed try
leaves its plans on its connection, so the next try there needs fewer locks and gets further. With one connection, 100 partitions failed at
the 69th and then went through unchanged. With 24, it depends on which connection gets each try, and on how long its plans last.

**Cause.** A batch took a whole part, and one that failed was never split.

**Fix.** A batch has a `BatchLimit`, and ends within a part when it is reached. The apply connections together count on half of the lock table.
A batch that fails for any cause but a lock or a schema change is halved, down to one change, and doubles again after eight commits.

**Cost.** With PostgreSQL's defaults and 24 connections, a batch has 10 to 20 tables at most, so a load on many tables takes more commits. Not measured.

**Test.** `LargeSchemaChangeTest.rowsOfManyTablesAreWrittenInSeveralBatches`, `SlowBatchTest.aBatchThatTheServerHasNoRoomForIsSplit`,
`WorkerTest.aPartOfManyTablesIsSplitByTheLocksThatItNeeds`. The simulation's smallest batches have such a limit too.
