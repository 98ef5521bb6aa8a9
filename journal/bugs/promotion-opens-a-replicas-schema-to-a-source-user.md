# A promotion let a user of the source into a schema of the replica's own

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The replica's administrator had a schema `reports` that nobody else could use, with a function that all may execute, as functions are by default. A user of the source made a schema of that name.
After a promotion that user could call the function.

**Cause.** The two schemas are one on the replica, and the source's grants on it are made.

**Fix.** First, what the replica's own relations and privileged functions in such a schema grant to `PUBLIC` is granted instead to the roles that can use the schema. So nobody loses or gains anything of the replica's own,
and the application still gets in. If that fails, the grants on the schema are left out.

**Cost.** The privileges of the administrator's objects are spelled differently afterwards, and the report says so.

**Test.** `UsersCodeTest.aSchemaWithTheNameOfOneOfTheReplicasOpensNothingInIt`
