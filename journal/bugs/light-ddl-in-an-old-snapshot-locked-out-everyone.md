# Light DDL in an old snapshot locked out everyone

Fixed. Harm to the source.

**Found by.** The review of the code at format 6.

**How it showed.** In `REPEATABLE READ` or `SERIALIZABLE`, `VALIDATE CONSTRAINT` on a keyless table held `ACCESS EXCLUSIVE` until
the commit. The user's own `FULL` was noted as Tidemark's, and undone by the next comparison.

**Cause.** In an old snapshot `prepare.sql` set `FULL` blindly on every table that the command had locked.

**Fix.** There the trigger prepares only tables that the transaction has locked exclusively, or whose index it has dropped. It
believes a `FULL` whose row has not been replaced.

**Cost.** None.

**Test.** `UsersIdentityTest.lightDdlInAnOldSnapshotLocksOutNoWriter`, `ddlInAnOldSnapshotDoesNotTakeTheUsersFullForTidemarks`.
