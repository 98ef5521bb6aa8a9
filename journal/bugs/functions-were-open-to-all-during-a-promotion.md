# Functions that give rights were open to all during a promotion

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** From its creation until the revocations, any user of the replica could execute a function in an untrusted language that
the source keeps from `PUBLIC`, such as one that reads the server's files. The same went for a `SECURITY DEFINER` trigger function, and a
trigger made in that time goes on firing.

**Cause.** PostgreSQL opens a new function to all, and revocations come last because a step may need the privilege.

**Fix.** These two kinds are closed in the transaction that creates them. A step that creates a trigger lends `EXECUTE` on its function.

**Cost.** A step that calls such a function as an ordinary owner waits for that owner's grant, and is listed if there is none.

**Test.** `DuringConversionTest.aFunctionThatGivesRightsIsNeverOpenToAll`
