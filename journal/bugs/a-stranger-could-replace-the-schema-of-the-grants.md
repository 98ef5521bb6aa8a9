# A stranger's function could be called if the schema of `tidemark grants` was dropped by hand

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** While `destroy` waited for its confirmation, an administrator dropped the schema `tidemark_grants_…`. A role with `CREATE` on the database made one of that name, with a function `uninstall`.
It ran with Tidemark's rights. `install` and `remove` had the same gap, for a moment.

**Cause.** The schema's owner was checked in an earlier transaction than the call.

**Fix.** As [for the installation's own schema](a-stranger-can-replace-a-schema-that-is-dropped-by-hand.md), the call's transaction first locks the function and checks the owner again.

**Cost.** `destroy` then fails, and has to be run again.

**Test.** `SourceEscalationTest.norIsOneInThePlaceOfTheAdministratorsGrants`
