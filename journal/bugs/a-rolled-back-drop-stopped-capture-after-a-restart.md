# A rolled-back `DROP` stopped capture after a restart

Fixed. Stop.

**Found by.** The review of the code at format 6.

**How it showed.** A large transaction dropped a table in a savepoint, rolled that back and committed, and capture restarted just
then. Either some channels waited for ever at a barrier, or capture stopped with a false "the source has lost WAL".

**Cause.** `NamesChanged` was written under savepoint 0, and capture kept it through a rollback. So a streamed transaction had a
barrier and counted as a commit with a change, while the same transaction sent whole had neither.

**Fix.** The message names its savepoint, and capture forgets it with that savepoint.

**Cost.** None. The installed SQL changed.

**Test.** `CaptureTest.namesThatARolledBackSavepointChangedMakeNoBarrier`, `TriggerReportsTest.everyMessageNamesItsSavepoint`, and the simulation's
`SAVEPOINTS` runs, which fail with `MESSAGES_NAME_NO_SAVEPOINT`.
